# An owner's copy shed an image's limit

Fixed for a replacement; the rest is known issue T7. Found by a tester of the operator's tools, who compared the documents with the programs.

**How it showed.** The owner ran `atsfs cp --force IMAGE IMAGE`. It exited with 0, and the image had no limit.

**Cause.** A limit is a `trusted.` attribute of the file, which the kernel hides from all but root.

**Fix.** The daemon refuses a user's rename over an image that has a limit of its own. Whoever may write the directory can still make a new file, under any free name, and nothing tells a copy from other new data. Only the directory's limit can cover that.

**Cost.** Two more reads for a user's rename over a file, which fails if that file's attributes are unreadable.

**Test.** `test_an_owners_copy_keeps_the_limit_of_what_it_replaces`.
