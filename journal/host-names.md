# One name, one live host

**Result.** A joiner's slot only asks for its host's name, and takes it once it has seen no other live slot that has it or asks
for it. So no two live hosts share a name, whatever their clocks do. This holds.

**The problem.** A joiner watched a live slot with its name for three heartbeats, and went ahead if it did not
move. So a stall of 6 s left two live hosts with one name, and `atsfs handoff` and `atsfs evict` choose by name.
Two machines that joined at the same moment did not see each other at all. A clock was deciding.

**What we chose.** A new slot says `is_joining`: it only asks for its name. The joiner then reads the table.
Each writes before it reads, so of two joiners at least one sees the other.

- With no other live slot of that name, it takes the name, in one more heartbeat.
- If that slot beats, and has the name or a lower slot, the joiner leaves and the mount fails.
- Otherwise it waits. Its own heartbeats count, so it takes a dead namesake over itself if nobody else is there.

A restarted daemon has recovered its last life by then, and does not wait. The price is a read and a
compare-and-write in each mount, and that a rebooted machine which nobody has taken over waits one stale window
for its mount. Before, it waited as long for its images.

The flag also replaced a special case: a handoff had to pass over hosts in rescue slots, which are joiners.

**Not chosen**, and not built:

- *Wait for a window before taking a slot.* Without a slot a host cannot recover anyone, so the last machine of
  a cluster could never come back. It also leaves the race between two joiners.
- *Join under the name, look, and back off.* It needs no new field, but for a while two live slots have the name,
  and a joiner that stalls makes that while as long as it likes.
- *A record for each name, claimed by compare-and-write.* That is a new table, for what the slots can say.

**Evidence.** The simulation now checks every write of a slot for two live holders of a name. The random faults
already reinstalled machines, so with the old three heartbeats 13 of the first 200 seeds fail that check.
One scenario stalls the first holder for 6, 12 and 40 s. Another holds one of two joiners at each of its commands.
