# A copy could pass for a snapshot

Fixed. It was a lead from a test of backups.

**How it showed.** `receive`, `cp` or `clone` made a real file `IMAGE@NAME`. A later snapshot of that name succeeded, and readers got the file.

**Cause.** A real file wins a lookup, and only a snapshot that existed was checked for.

**Fix.** Those commands refuse such a name beside an image on a volume, and `snapshot create` refuses an image whose snapshot would be hidden. Other programs may still make the name, and `create -r` does not look; `send` refuses then.

**Cost.** Those names cannot be given to copies.

**Test.** `test_no_command_makes_a_file_with_a_snapshots_name`.
