# A budget of keys

**Result.** Each host keeps to an equal share of 182 keys, and never has fewer than two paths. So 120 hosts with two paths fit 256 keys, and
48 with four fit 182, in any order of mounting. A restart changes one key for each session. Commands read through the daemon.

## The problem

NetApp ONTAP holds 182 keys on a LUN, or 256 in its newest release. With four sessions each, 46 of 48 hosts mounted on a simulated array
with that limit, and every command was then refused. A daemon that started also tried every host's key to find its own: 106 PERSISTENT
RESERVE OUT at 48 hosts, and about 550 at 256.

No command tells the limit, and a host that is refused cannot write to the LUN to ask for room.

## Options

Only the last was built. The others fell on paper, or in [an earlier attempt](spare-place.md).

| Rule | Why not |
|---|---|
| Two sessions by default | It halves the workers of every small site, and four paths still do not fit. |
| Take extra keys only while the list is short, and keep them | 120 hosts leave 16 keys over, so only the first few hosts of any site would get extra sessions. |
| Count the keys that fit at format time | It needs hundreds of initiator names, and older volumes have no count. |
| Prove that a place is free by taking it | It made changes of keys routine, and deadlocked SCST. |
| **An equal share of an assumed limit, by the number of hosts in the slot table** | Chosen. Every host reads that table each second anyway, so a fleet at rest still changes no key. |

A key goes back by a PREEMPT with no abort, once the session is idle and has lost nothing. `spec/paths.pml` has that step. Shares shrink at once, and grow
only after five minutes, or 32 deaths would make the survivors take the keys that the 32 need when they boot.

The costs: from 42 hosts on, an array with plenty of keys gets fewer sessions until `max-keys` is raised. An array with fewer than 182 needs it lowered. A spare path is not
watched, so a dead one is found only when it is needed.

## A power cut

A host that boots with a new initiator name cannot replace its old keys. So 240 old keys leave room for eight hosts, each of which takes over its own last life
and so makes room for the next wave. A mount waits until no host's key has gone for 45 s, and ten times that at most. With a plain 45 s most mounts failed.
All 120 can write after 133 to 142 s in three seeds, which misses the target of 60 s. It takes 8 resets, or 23 with silent aborts (we had guessed 18 at most), and some 37 changes of keys a host.
Only [ending hosts that nobody needs](taking-over-together.md) met it.
A waiting mount only reads the list, and registers again when that has shrunk: without that
rule the refused REGISTERs held up the simulated array so much that mounts failed.

| 120 hosts on the `limited` array, in the simulation, three seeds | Every image writable | PERSISTENT RESERVE OUT |
|---|---:|---:|
| The same initiator names | 17 s | 240 to 242 |
| New ones | 25 to 27 s | 1,431 to 1,603 |

## Finding one's own key

| Option | |
|---|---|
| Remember it in the run directory | A reboot loses that. |
| Read it from the slot | Reading needs a key, and the path may have none. |
| READ FULL STATUS | It needs the path's own transport id, which differs for each kind of path. |
| **16 bits of a hash of the host's name in the key** | Chosen. It leaves 32 random bits. It is only a hint: every host's key is still tried last, as for a predecessor of an older version. |

A REGISTER that has replaced a key also needs no second one to confirm it.

## Commands

They could already read through the daemon, but one 64 KiB at a time and in base64. They now have 16 reads of up to 256 KiB under way, as raw bytes. A URL still gets a session of its
own while there is room, since an operator who gives one may want a view that does not depend on the daemon.

## Wrong guesses

- A spare path that has just been woken is not yet named in the slot, and the reset board refused it. With four paths a failed controller then cost three or four resets. The board needs no named path, since a late write to it does no harm.

## Finding the limit

The assumed 182 left 48 hosts three sessions each on any array, which [cost a storm](taking-over-together.md#on-real-processes) a fifth of its p99. Hosts now keep all
their sessions until a mounted one is refused a key. It puts the count in its slot, all copy it, and the equal shares are of that.

The trap is a LUN that fills exactly, so that the first to be refused is a joiner, which can tell nobody.

| Option | Verdict |
|---|---|
| Count the keys at format time | Hundreds of sessions at each format, and nothing for older volumes. |
| A further session that only tries for a place | It needs a further name, which an array with a list does not admit. |
| **The first host keeps to the assumed share, and takes the rest for 3 s whenever the others have more keys than ever** | Chosen. Either it is refused, or it leaves a place free. One host pays what all paid, and no key changes at rest. |

With 48 hosts that is 191 keys where it was 144. The others take their sessions 0.1 s apart, so that 120 hosts on 256 keys do not all try.
A refusal below 64 keys is not believed, since it would bind the fleet for as long as any host is mounted. A fleet whose first host has
no session to spare has no such guard, and needs `max-keys`. [Suspension](suspension.md#the-power-cut) has since cured the power cut.
