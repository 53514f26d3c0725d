# `atsfs receive` could spoil a plain backup

Fixed. An independent test of backups found these.

| How it showed | Cause | Fix |
|---|---|---|
| It overwrote a file that a writer had opened meanwhile. | Its own descriptor hid other writers. | It holds the file only for reading, and looks again once the name is away. |
| Without hole punching, one trim stranded the copy. | `EOPNOTSUPP` was fatal. | It writes zeros. |
| Of two at once, the newer was lost. | A name whose file was away seemed free, and renames replaced. | It looks for `.receiving` before it takes a name, and never replaces by a rename. |
| A full filesystem left no backup. | The file was changed before room was known. | A full stream makes a new file. Changes reserve their space first. |
| Nights kept by `cp -al` changed too. | The file was changed in place. | A file with other names is copied. |

**Test.** `tests/operations/test_plain_backups.py`.

**Cost.** Kept changes are read twice. A full stream gives the file a new inode. A filesystem that copies on write can still run out of room halfway, and the next `receive` then finishes.
