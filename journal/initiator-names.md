# One initiator name on two machines

**Result.** A host's ISID follows from its initiator name and the array's port. Before it registers, a joiner reads the volume as an
observer, refuses a name that a mounted host has, and ends the sessions of the name's former owners.

**The problem.** kvm1 stalled with 16 writes queued, and was taken over. A peer rewrote and fsynced those pages. A spare machine then
mounted with kvm1's `--initiator-name`, and when the stall ended all 16 pages were overwritten, on real LIO. LIO admits by name, so the
spare's key let kvm1's old sessions in. The ISID came from the *host* name, so the spare's login had not ended them.

## The ISID

| Made of | For | Against |
|---|---|---|
| The host name, as before; a joiner finds former owners in the slots | No change at an upgrade | Data is lost once the owner's slot is reused, or the volume is formatted again |
| The initiator name alone (tried first) | Five lines, and the script passes on both arrays | Two live hosts end each other's sessions. It opens a new hole where one registration covers a name and ISID on all portals: a spare with its URLs in another order now has the old ISID at the wrong portal |
| **The initiator name and the port** (target and portal group) | Needs no record on either kind of array | A login shows the group only as it ends, so a session's first login is made twice |

The port is not the address: the script's hosts reach one port by two addresses.

## Finding a live owner without harming it

A login with its ISID would end its session, and a REGISTER would replace its key. But only a registered session can read the slots.
So the joiner reads them as `atsfs status` would. Two things say whose the name is.

- A hash in the slot. It works under timed fencing and on any array, but only once the feature is on.
- READ FULL STATUS, which lists each key's initiator. It finds hosts of older versions too, also those on the kernel's sessions. An array may
  reject it, and its answer ends at 64 KiB, or some 600 keys.

We first meant to watch any owner's heartbeat for a grace and then preempt it. Refusing until its takeover needs no clock and no second way
to fence. Only a slot with the joiner's own host name is watched, for 3 s, since a reboot must not need a peer. A twin that is stalled for those 3 s
is fenced early, and loses nothing that it had saved.

A restart must be quick and must not wait for `NAME:observer`. So the machine notes its key in `/run`, and skips all this while that key is
registered. It likewise notes a key for which it was refused. Otherwise systemd's retries would keep ending the sessions of the owner's commands.

## Former owners

The joiner logs in under each of its names at each of its portals, since some arrays give one registration to a name on all ports.
The slot has the sum of the hashes of the owner's ports, and the joiner is refused unless some of the ports that it has reached add up to that.
A Bloom filter of the same 8 bytes would have passed a missing port one time in forty beside eight others. Once it has joined, the heir clears
the old slot's record, or a portal that was later removed would refuse it for ever.

## Upgrading

- *An older host is the dead owner.* Its ISID came from its host name, which its slot still has. The first of the two logins uses that. Without the
  feature nothing says whose name it had, so that is done for every host that was taken over and has not come back.
- *A host upgrades after a crash.* Its seats are still bound to the old ISIDs, and it keeps them until it next unmounts.
- *A host upgrades after an unmount.* Its last key stays behind under the old ISID, and LIO shuts out every other ISID of the name that holds
  the reservation. The observer removes that key as it leaves, before the host registers.

## What is left

- If the owner's slot has been reused, its record is gone. That matters only for an owner of an older version, or on an array with one registration
  for a name on all ports if the spare lacks one of the owner's portals. A joiner takes such a slot only when no other is free.
- Where only `NAME` is admitted, a command on the dead machine would use its bound ISIDs, which are now the spare's, and so fence that. It takes a new ISID
  if READ FULL STATUS or its daemon's refusal shows a key under the name. With neither, it still fences the spare, and nothing is lost.
