# The observer's name got a key that could let old writes in (L196)

**Found by.** [A review](../reviews/three-more-proofs.md#l196) of a proof, which showed that a host can refuse what it cannot know.

**Cause.** An array with a list of names may admit `NAME:observer` and not `NAME:observer:at-PORT`. The observer then registered under the first, before it could read anything.
If that array keeps one key for a name, the key let in what a killed command of 3b9bbe59 had left at another portal. A conversion's own test of the array did the same, even where the port's name was admitted.

**Fix.** On a reserved LUN that is not LIO, that name gets a key only once this machine has a note that it is cleared. Otherwise the program is refused, with the names to admit. Three things leave the note:

| What | Why it is safe |
|---|---|
| `--no-old-writes` | The operator has looked. |
| A format of a LUN with no reservation, if its test shows that keys are not a whole name's | Nothing is being kept out yet. |
| The start of a daemon whose last key is still listed, if that key shows the same | It registers nothing new. So a host that is upgraded under its guests can rejoin. |

**Who is asked.** Nobody on an array with no list, on LIO, or with only `NAME` admitted, which is the guide's first day. Whoever has admitted `NAME:observer` elsewhere admits one more name for each portal, or gives the word once for each machine.

**Not chosen.**

- A bit for the array's kind in every key, which would spare a new host the step. Older daemons' keys are random there, and peers must go on reading each other's keys through an upgrade.
- A login at each port under the older ISIDs. It needs the array's list of ports to be whole, which we do not assume.

**Cost.** Until the note exists, a daemon's start makes one or two more logins for each path. On an array with one key for a name that is every start, until the word is given.

**Test.** `test_nor_where_the_array_admits_only_that_name` and the three after it, in `tests/storage/test_commands_late_writes.py`.
