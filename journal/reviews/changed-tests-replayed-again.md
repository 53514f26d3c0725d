# The tests that changed with requests that a restart cuts, and with the guide's hosts

By someone who wrote none of it. No limit or seed was changed, and no test was removed.

| Test | Verdict |
|---|---|
| tests/tree/saved_layouts.txt | As strict. It lists two new fields, under a new version. |
| `test_an_operator_follows_the_guide`, whose hosts now have one processor | As strict in its steps, checks and limits, and its daemons have as many workers as before. It no longer runs a host's programs in parallel, which it never checked. The failures that this avoids were shown with no atsfs. Not run. |

The new tests of replayed names, unlocks and targets passed on a very busy machine. Three wait a fixed time, to aim a restart. One that
misses should pass, so they may prove less on such a machine, but were not seen to fail. The two new known issues' tests were not run.

No promise became weaker. The documents now state two limits that were there before: the seventeenth restart, and a write to a file that a dead daemon has just replaced.
