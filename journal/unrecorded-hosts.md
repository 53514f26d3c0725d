# A spare, and a host that was fenced before the upgrade (L25)

**Result.** A machine that takes a given initiator name is refused while a fenced host may have had it and nothing records its portals.
`atsfs mount --no-old-writes` lets the operator vouch, once. `src/daemon/name_history.h` has the table.

**The problem.** Before `atsfs upgrade` a slot has no ports, and the empty sum is reached by any spare. And four more lives in a reused slot
erase the host's name, from which the old ISIDs follow. In both cases the spare's key let the dead host's queued writes in.

| Question | Option | Outcome |
|---|---|---|
| Who is refused? | Every joiner with a given name | One dead host would stop each reboot of the others. |
| | Only a machine that never bound the name | It misses the first owner that comes back after its spare was fenced. And `evict` under a borrowed name binds it. |
| | **Whoever cannot show that it had the name when that host's life began** | Chosen. Its key, its slot, its events and the time of its bindings show that. A command leaves that time alone. |
| Is a life with our host name ours? | Yes, if this machine ever had the name | A spare may get the host name too. The first owner then skipped that spare's sessions, even on an upgraded volume. |
| | **The bindings name the last boot** | Chosen. A later life of another boot was elsewhere. |
| What shows the loss after the upgrade? | Nothing | The upgrade ends no session, so it would be a way round the refusal. |
| | A nameless former host, written by the upgrade | A crash after the switch would lose it. |
| | **A byte of the superblock, set by the switch itself** | Chosen. It costs no command. |
| How does the operator vouch? | A command that marks the slot | It would write something new before the feature is on. |
| | **A flag for one mount** | Chosen. A file of settings may not have it, and a keeper drops it. |

**A wrong guess.** We expected never to refuse a machine that keeps its name. Our first test did: while it was away, a peer mounted anew and was fenced.
The LUN then shows just what it shows after a fenced spare, so the refusal stays (D117). It ends when that peer comes back.

## What a review changed

The first cure rested on clocks and host names, although the promises let clocks jump. The rows above are as they were then decided.

| It assumed | Option | Outcome |
|---|---|---|
| Two clocks differ by less than a handover takes. | A margin | It only moves the limit. |
| | Note the slots at each mount | After a power cut, a peer that had joined later and was taken over first would stop the reboot. |
| | **Note each life as it appears, on the local disk** | Chosen (`src/daemon/lives_seen.h`). It costs no command, nothing waits for it, and it ends with the upgrade. |
| A recorded life with our host name is ours, if its clock says that it is old. | **It is ours only if it has our last boot's id** | Chosen. This gap was on every volume. The bindings keep two ids, or a mount that failed would erase the one that matters. After a second power cut during its mount, or one under an older version, a host may have to reach each of its old portals once. |
| Whoever switches the feature on leaves a mark. | **The format leaves one of the opposite sense** | Chosen. Earlier versions upgraded with no mark, and so could the mending of a superblock. Volumes that they formatted now count as upgraded. |
| A host name that has come back is the same machine. | **Each life that a machine has not seen must show how it ended** | Chosen. A slot keeps four events, so a newcomer to a well-used older volume nearly always needs the flag once (D117). |

## One rule

A machine with no notes, as after an older version, still went by clocks and host names (L31). We had [argued](what-no-host-can-cure.md#a-name-was-lent-under-an-older-version)
that a rolling upgrade needs that. It does not: a restart has a better proof, since its own key still stands. Any other mount can ask for the operator's word.
So that code is gone, and `src/device/name_handover.h` lists what counts as proof. Writing the list down showed four more things that had passed for proof:
[a damaged or mended record](bugs/a-lost-slot-passed-for-an-empty-one.md), [one copy in the table of former hosts](bugs/a-bad-page-of-former-hosts.md),
[an old file of bindings](bugs/an-old-copy-of-the-bindings-was-believed.md) and [an unmount](bugs/an-unmount-with-a-path-down-left-writes.md).

We considered a second record of each name's present owner, which would spare the operator's word after the slots are destroyed while no host is mounted.
It needs a feature, and was not built.
