# Old writes landed after a command, an older version's format or its restart (L196)

It was a known issue, found by reading. On an array with one key for a name at every portal, a machine took a name without reaching its last owner's portal, and queued writes landed.
The new test showed the first case on arrays with one key for a name and ISID too.

| Whose writes | Cause | Fix |
|---|---|---|
| A command's | `NAME:observer` had one ISID at every port, and a joiner registers under it before it can read a record. | That ISID follows from the port. Where a key is the whole name's, a command that writes is `NAME:observer:at-PORT`. |
| A host's, from before an older version's format | That format leaves no note, which passed for no earlier volume. | On such an array, a machine with no notes of that volume is refused. |
| A host's whose name an older spare took | The spare's key passed for proof at its restart, also for names that had never had a key. | The restart keeps to the names that it had, and notes nothing as seen. |

The array's kind is found by asking whether a session with another ISID has the same registration. LIO and its kin say no.

An independent test of the fix found that question wrong both ways. With the first path down it was put under a name that had no key, and old writes landed. And a busy array passed for a yes. It is now put under a name that
READ FULL STATUS lists, or else the first path's, and repeated through a stall of up to 100 s. A command was also refused at random if only one of its paths' names was admitted.

**Options not taken.** A name for each port on every array would have broken each list of initiators. The older test, a read under another ISID, would have made hosts on LIO's kin vouch too.
An ISID by port cannot be used while an older observer's key is listed, since LIO then shuts out every other.

**What cannot be cured.** Writes that an *older version's* command left under `NAME:observer`. In run A there are none, and in run B they wait at a portal that the joiner does not reach. Without a key it can only list keys, and
the command's has been removed in both. In A it must register to read anything. Nor can a restart undo that an older spare's key has been admitting its own names all along. `qualify` is covered by the same code, but no test kills it.

**Cost.** A command with a given name makes a few more logins, and one that writes registers once more. On arrays with one key for a name: those names must be admitted, and each machine needs `--no-old-writes` once on a volume that an
older version formatted. Until then, a host that was upgraded under its guests gets no further session and cannot rejoin.

**Test.** `tests/storage/test_commands_late_writes.py` and `tests/storage/test_unproved_names.py`.
