# A killed `receive` behind a symbolic link was never finished

**Found by.** An independent test of the operator's tools.

**How it showed.** Every later night failed, and so did the guide's restore.

**Cause.** The link dangles while its file is called `.receiving`, and only live links were followed.

**Fix.** `receive` and the guide's lines follow a dangling link to such a file.

**Cost.** None.

**Test.** `test_so_is_one_behind_a_symbolic_link`.
