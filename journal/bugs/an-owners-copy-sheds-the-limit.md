# An owner's copy sheds an image's limit

E7 is broken. Open. Found by a tester of the operator's tools, who compared the documents with the programs.

**How it showed.** The owner ran `atsfs cp --force IMAGE IMAGE`. It exited with 0, and the image had no limit.

**Cause.** A limit is a `trusted.` attribute of the file, which the kernel hides from all but root.

**Fix.** None was tried. A refusal in `cp` would stop nobody, since whoever may write the directory can copy the image,
remove it, and rename the copy.

**Test.** `test_an_owners_copy_keeps_the_limit_of_what_it_replaces`, which is expected to fail.

**Attacks.** None: there is no fix to attack.
