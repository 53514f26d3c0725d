# What no host can cure, between it and the array

Each proof gives two runs in which a host sees the same. One needs it to go on, and in the other that loses data. So a cure would have to refuse the
first run too. Each ends with what would refute it. Nothing here was run on Fibre Channel or SAS, and what is said of those standards is recalled.

## A removed path's write, on Fibre Channel and SAS

The kernel removes a path with a write outstanding, and a new path comes with the same port names. The array takes the two for one I_T nexus.
In run A the write died with the link. In run B the fabric still has it, and the array will accept it in spite of the new login.

The write has not reached the array in either, so every command gets the same answer in both. A reset or a preemption ends only what has arrived.
A write carries no key, so it is admitted whenever its nexus has any. In run A the host must use that adapter again, or one pulled cable ends it for good. So in B the write
lands. To send every write as a compare-and-write would not do either: that needs the old bytes first, and still lands where those have been written again.

B breaks the transport's own rules, by which frames expire within seconds and a login ends all open exchanges. *Refuted by* a way for a program to choose
its nexus. That is what [our own logins](own-logins-for-maps.md) are on iSCSI. NPIV could do it, but each new port name must be zoned and admitted by hand.

## A false answer to ABORT TASK, on Fibre Channel and SAS

The kernel aborts a write that has timed out, and the array confirms. In A the write is dead, and in B the array carries it out later.

An array that has lost track of a command answers a reset, a preemption and a read just as in A. A reset after each timeout would help only on an array that
lies about the one and not the other, and each stall of 30 s would then have every host reset the LUN. The host cannot leave those sectors unwritten, since they may be a guest's or a journal's.
*Refuted by* evidence of such an array, or by a way to keep the kernel from ever aborting, which would also have to get back a command that the array has dropped.

## A key that is registered from outside, on Fibre Channel and SAS

A host is fenced with writes in its kernel. Its daemon is stopped or dead. Root, or a multipathd with a new `reservation_key`, registers on that path, and the kernel sends the writes.

No code of ours runs on that host in between. A peer cannot forbid it, since no reservation refuses a REGISTER. It can only remove the key once it has seen it, and the
writes need less time than that. To read multipath.conf more often would catch only a change that is made while the daemon runs. *Refuted by* a reservation that
keeps strangers from registering.

## Two machines that are alike in everything

Machine 2 has machine 1's port names and host name, and finds that slot silent. In A, machine 1 was its own last boot. In B, machine 1 is frozen with writes in its kernel.

All that machine 2 can read is the same in both, since a clone copies the local disk and a hypervisor can copy the firmware's UUID. In A it must register, or no host comes back from a power cut.
In B machine 1's kernel wakes, logs in and sends its queue with no program's consent, and the array admits that under machine 2's key.

This is left only on kernel paths, and a fabric should refuse a second port of one name. On iSCSI the second machine's login ends the first one's sessions, and that one sends
nothing more without its own key. A clone of a machine's *memory* has that key too. Then one of the two loses the next heartbeat and fences itself, but until then both write as one host.
*Refuted by* something that survives a power cut and not a copy.

## Timed fencing

A host sends a write and falls silent. In A it has died, and the write is lost. In B the write is delayed for longer than any bound.

The peers see the same for as long as they wait. In A they must take over in the end. Without reservations the array refuses no write, so in B it lands. The peers cannot avoid its
sectors, since they do not know them. They would have to copy every block that the host could write, and never use the old ones again, which costs that host's share of the volume at each takeover.
*Refuted by* any command that makes such an array refuse another initiator's later writes. On iSCSI a peer could end the victim's sessions by logging in under its name and ISID, but only
where every host may pose as every other, with its CHAP secret. That was not built.

## An array that breaks an assumption

An array answers a write with FUA, or a flush, and keeps the data in a cache. In A the cache is protected, and in B it is not. Every answer is the same until the power fails, and
if the host fails with it, no copy is left. The same holds for each assumption in [the list](../docs/array-freedoms.md) that an array may keep in any test and break afterwards.
*Refuted by* a second store, which is no longer one shared LUN.

## A rollback that leaves no trace

A host [notices](recent-changes.md) a rollback that ends its sessions and takes away its last heartbeat or one of its last few changes. Three kinds remain.

- *It ends no session.* A read then returns old bytes with GOOD. Any bytes are a valid answer, so the run with no rollback looks the same to a host that does not keep a hash of all it has written.
  Until the next heartbeat, only a second command after each lone read could tell. Test: `test_a_rollback_that_ends_no_session_is_noticed`.
- *The host has lost its memory too.* The LUN is then in a state that it did have, and the run in which all hosts lost power at that moment is the same. If only the daemon has restarted, its last heartbeat and its last changes are still known.
- *It leaves the last heartbeat, and those few changes read as they should,* because their first 4 KiB were the same before. Reading back more would narrow this.

The first and the last are matters of cost, and not of proof: a dated marker beside every read and write would close them, at twice the commands. All three are an array that loses answered writes.

**The attempt.** [This patch](patches/look-after-every-reply.patch) believes no reply until a look that began after it has found the slot and the last changes. One look serves all replies before it. The test then passes.
On an array that takes 1 ms, in three alternating runs on a busy machine, the median of a lone read went from 1.23 to 1.29 ms to 2.37 to 2.63, and of a lone write from 1.14 to 1.15 ms to 2.29 to 2.60. Of the first 19 tests of
`tests/budgets`, 16 failed. It cures only the first kind, and only in part: a write has landed on the older LUN before any look can follow it, and an overwrite hides the witness that it replaces.
It was not kept, since it doubles every guest's latency and the operator must still unmount first.

## A flipped bit, with no digests

A guest's sector comes back with one bit changed, and TCP's checksum holds. In A the guest once wrote just those bytes. Any 512 bytes are a valid sector, so the answer alone cannot tell.

More would have to be sent. To read everything twice, and read each write back, doubles the traffic. A stored checksum needs a second write, which cannot be atomic with the first, and so a
journal of data. Digests do the same for nothing, and atsfs uses them wherever the target allows. So this too is a matter of cost: *it cannot be cured without a second command for each request.*
A daemon now [refuses such a target](bugs/a-flipped-bit-passed-without-digests.md).

## Waits that no choice of timing removes

These are arguments. No cure was built.

- *A swallowed login (D311).* It looks like a slow one until it is answered, and a second login of that session ends the first. Whenever a host begins afresh, there is a run in which the old one was about to succeed, and one in which the
  outage ends just afterwards. More tries only move that instant nearer to the end of the stale window.
- *A port that lets nobody in after a reset (D25).* It looks like a dead one for as long as the host waits, and the host's writes wait as long.
- *A path that flaps with no FUA (D26).* In run A the path alone failed between a read and its flush. In B its controller did, with the cache that the read came from. A second read can show a peer's second copy, no more durable than the first.
- *A write that the kernel fails during our reset (D195).* In A the reset ended it. In B the kernel sent it afterwards and gave it up, so that it is still inside the array. The error is the same.
