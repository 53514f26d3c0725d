# Tickets: one rule for stale guests

**Result.** A guest that brings memory with it must show a ticket that the lease still counts as good. This replaced the lists of
stranded hosts. A migration writes its lease twice, as before, and a guest's first write sends no further command.
[The architecture](../docs/architecture.md#tickets) has the rules.

## The problem

Nine of the 23 known ways to lose data were stale guests that the daemon had failed to list. It admitted whoever was on no list, so
each lost record lost data. Traces of QEMU 7.2 and 10 showed why more patches could not help. A rightful migration and a stale
guest's arrival make exactly the same calls on the image.

## The options

| Option | Outcome |
|---|---|
| List more stale guests | 200 fixes had moved the count only from 28 to 23. |
| A counter as the ticket | The model loses data: after a rollback of the LUN, it repeats. |
| One ticket for a guest's life | The model loses data: the target of a failed migration has it too. |
| A takeover enters the ticket, and a resume draws another | Safe, but a takeover during a copy then refuses the rightful target. |
| **64 random bits for each hold; a resume keeps them** | Chosen. |

## Decisions in the code

**Holds follow from access.** A front end only says whose handle it is, and what that guest shows. A hold begins with the lock or the
first change, and ends when no handle needs the lease. Explicit calls would each have had to come before a release that can begin
in a close, an unlock, a handoff or a letting go.

**A guest is judged before its claim.** Judging under the lease is simpler, since the root page is loaded by then. But a claim replaces
`ticket` and `last_holder`, so a stale guest's mere attempt would cost a fenced guest its resume, and its target the migration. A release
therefore leaves a list that is true without the root page. Only a claim that follows a death, or has a pair, may read that page first.

**The list is always in the lease.** The design kept it in the daemon's saved state during a tenure, and stored it at the release. We
write it when a hold ends, and let the next change of that tenure strike it by one compare-and-write. That needs no saved state, and a
ticket outlives its host. It costs a command only where a tenure spans two holds: a source with no locks that goes on, or a shared disk.

**The next ticket is saved before it is written.** A daemon that dies between the two finds its own ticket in the lease, and so knows that
the guest was admitted. The same field is the debt of a source whose new ticket the array has failed.

**A target that has the ticket names its own host as it asks.** Otherwise a name that had lapsed during a resume would kill a rightful guest.
So `--cancel` no longer refuses a target. Its source's going on does.

**Guests that share a disk** mark their entries with a bit, and strike only the others. A second QEMU never replaces a running guest's
`ticket`, since QEMU takes its lock before it looks for other QEMUs, and a boot by mistake would end a migration.

**Before the upgrade** the pair of `tenure` and `handoffs` stands in. A repeated name no longer raises `handoffs`, which would refuse such a target.
An older host knows nothing of pairs, but refuses a target after a later tenure has written. So a source with no locks releases and claims its lease as it goes on.

## What we got wrong

- A left-over target could read its source's later writes. Its view was renewed only when the writer changed, and a source with no locks
  goes on in the same tenure. A view now also ends when `handoffs` changes. The first directed story found it.
- A migration within one host, before the upgrade, raised `handoffs` and so ended its own pair. A daemon that died just then refused the
  rightful guest. Seed 63 of `a_guest_wanders_among_its_stale_selves` found it.
- After a failed migration with no locks, the old name kept any other host from being named. Going on now frees it.
- A name that was given within 100 ms of a source's end kept the idle guest from its hold. Naming now waits for that.

## The model

`spec/tickets.pml` holds in each of these, and the first fails without any one of its guards. CI checks only the first.

| QEMUs | Tickets | Saves | Rollbacks | Locks | States |
|---:|---:|---|---|---|---:|
| 2 | 2 | yes | yes | both | 3,289,315 |
| 2 | 3 | yes | yes | both | 12,701,537 |
| 3 | 3 | no | no | both | 6,956,117 |
| 3 | 3 | yes | no | on | 7,127,296 |

## The rules in full

A *hold* is one guest's right to write one image. It begins at a lock, the start of a ring or a first write, and ends at the
unlock, the stop of the rings or the close.

1. Every hold has a new *ticket* of 39 random bits and [a stamp](bugs/vm-recovery-misses-a-last-change.md), which its claim writes into the lease. A restart and a resume keep it.
2. A hold that ends in order enters its ticket in the lease's list of four good ones. A takeover enters nothing.
3. A change of content voids the list. Growing the file and reserving space do not. Nor do guests that share a disk void each other's tickets.
4. A guest that has had a hold, here or elsewhere, needs a good ticket for the next. The latest hold's ticket also counts, if
   the guest's host has seen a holder of the image alive since the LUN last went back in time. A guest that boots needs none.
5. A holder with no locks lets go only for its own ticket.
6. Such a holder may have been saved unseen. So another's change on its host voids its ticket for all but the QEMUs that are there.
7. A guest that boots with no hold reads nothing beside a writer, and is refused once anybody has written since its first read.

`src/lease/ticket_rule.cc` has the table, and `src/image/tickets.h` what a front end calls. A guest is judged before its claim, so a
refusal changes nothing. A migration writes the lease twice, as any release and claim do.

Until the feature `tickets` is on, the lease's tenure and its count of handoffs stand in for a ticket.
