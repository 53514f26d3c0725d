# `format` destroyed data between its samples (L17)

It was a known issue. A test put one sector among 90 MiB of written zeros, and `format` went ahead.

**Cause.** Where the array does not say what is unmapped, it read 16 MiB and 256 samples. It also took a sample that it could not read for blank.

**Fix.** After the samples it reads all that may be mapped. If that is over 16 GiB it stops, and asks for `--new-lun`. A place that cannot be read needs `--force`.
We did not ask for `--force` in both cases, since an operator who always gives that loses every other check too.

**Cost.** A format reads up to 16 GiB, and that of a larger thick LUN needs the option. To read 200 TiB would take days.

**Test.** `tests/check/test_unread_data.py`.
