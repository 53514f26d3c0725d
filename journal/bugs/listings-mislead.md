# `ls` and `status` gave three misleading answers

Wrong answers to operators. Fixed. Found by following the guide as an operator would.

**How it showed.** `atsfs ls DIR` listed the whole volume. `ls --holder` of a mistyped host printed an empty table and exited with 0, like a host that
may be switched off. Four qcow2 images of 1 TiB counted as under 1 MiB "provisioned".

**Cause.** The argument served only to find the volume, the holder was only a filter, and the sum was of files' lengths.

**Fix.** `ls` keeps to its argument, and refuses a name that no slot has. `status` reads the first sector of each file. The guest of a raw image can write a qcow2 header
there, so that counts only if its table lies in the file and covers the size, never below the file's length or above 64 TiB, and never in a file named `*.raw`.
A guest of a raw image with another name can still raise the figure by up to 64 TiB. Nothing is decided by it.

**Test.** `tests/check/test_listings.py`.

**Cost.** `status` makes one more read for each file, beside three or more.
