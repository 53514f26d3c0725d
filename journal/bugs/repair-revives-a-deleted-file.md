# A repair revived a file that an earlier one had deleted

No repair could run, and the only way on that was offered spoilt a sound image. Fixed. Found by a tester.

**How it showed.** A repair finished a delete, and the blocks went to a live image. Later the free lease and inode were lost. The
next repair refused for blocks with two claimants, which `check` did not show.

**Cause.** The first repair left the root page as it was, and a file with neither lease nor inode is known by that.

**Fix.** It writes an empty root page before it frees anything. The refusal names every claimant with its number, which also
serves where an older repair has left such a page.

**Test.** `Repair.LeavesNothingOfADeletedFileForALaterRepairToRevive` is refused without the fix, and
`Repair.NamesEveryClaimantOfABlock` finds no name.

**Cost.** Two writes for each delete, and one more reading of the maps before that refusal.

**Attacks.** The first case was run again, and is gone: the second repair ends, and the volume is consistent. The change was read. No repair was interrupted.
