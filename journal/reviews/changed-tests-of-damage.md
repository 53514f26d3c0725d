# The changed tests of damage

A reader who did not write them compared the diffs. The verdicts are model-labelled. The simulated array is no kinder.

| Test or checker | Verdict |
|---|---|
| The simulation's excuse for an overwritten ending | Stricter. |
| Its excuse for a refused resume after destroyed slots | Stricter while some host serves throughout. With no such host it now excuses every started host, which is what is left of D65. |
| D7's three tests | Plain now, but they wait for filled journals. The reader asked for the unfilled cases to stay, as expected failures. |
| D65 | Stricter in its result, but it waits until a peer has read the slot. A peer that has not is untested. |
| D185 | The cured case had moved to the simulation. The reader asked for its test of real processes back. |
| D188 | Stricter, but only on a protected image. |

The moved tests of W226, D227 and D228 were not compared. Nobody has attacked the mending of a leaf beside a deletion, a fence during a rewrite, or the changes for damaged slots on real processes.
