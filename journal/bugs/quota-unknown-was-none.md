# A file whose quotas could not be read had none

**Found by.** An independent test of files and tenants.

**How it showed.** A tenant removed a directory as it made an unnamed file there, and reserved 4 GiB under a quota of 32 MiB.

**Cause.** A failed walk was ignored, and a file with no assignment could grow.

**Fix.** Such a file walks again before it grows, and gets that walk's error.

**Cost.** On a volume with quotas or limits, an open file whose directory is gone cannot grow after a restart.

**Test.** `test_a_file_whose_quotas_cannot_be_found_does_not_grow`.
