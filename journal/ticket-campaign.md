# Migrations of real guests under faults

**The question.** Do tickets keep every stale guest out, and leave every rightful one its disk, while hosts fail? The goal was 2,000 live
migrations. **The first run made only 431**, since the machine's load was 130 to 320 on 32 cores. It found no stale write, and one way to lose a guest.
[Later runs made 2,600](#2600-migrations), on four builds, with no stale write and no guest lost.

## The method

`tests/guests/ticket_campaign.py` moves a Linux guest among three hosts, under QEMU 7.2 and libvirt 9. The guest checks each block that it reads.

- Every other attempt meets a fault of the source or the target. Three in four of those come during the copy or the switchover.
- Without libvirt, some migrations are called off after the switchover, and at times the host that is left behind loses power.
  Half of the sources are killed before their target is known to run, which is harsher than the manual.
- Left-over QEMUs get `atsfs resume` and `cont` beside the next migrations. One gets them only when the image is free.
- Once in each journey the guest's host is given up and the guest boots elsewhere. The old one is then migrated and told to go on.
- The array's log must show guests' writes only from the rightful guest's hosts, in their order.

Under libvirt no host loses power, and there is no last check of every block. Bare migrations to a paused target, or with no locks, start slowly,
as in [the other tests](tickets-on-files.md#tests-guests-are-too-quick).

## The counts

| Way | Attempts | Migrations | Failed in a fault | Faults | Stale guests tried | Guests lost |
|---|---:|---:|---:|---:|---:|---:|
| mount | 60 | 50 | 3 | 33 | 35 | 0 |
| mount, qcow2 | 40 | 31 | 5 | 23 | 14 | **1** |
| mount, no locks | 61 | 50 | 4 | 34 | 32 | 0 |
| file export | 56 | 50 | 0 | 32 | 37 | 0 |
| file export, no locks | 56 | 50 | 0 | 32 | 30 | 0 |
| socket | 56 | 50 | 0 | 32 | 29 | 0 |
| libvirt, mount | 54 | 50 | 4 | 27 | 2 | 0 |
| libvirt, file export | 55 | 50 | 5 | 27 | 2 | 0 |
| libvirt, socket | 50 | 50 | 0 | 24 | 2 | 0 |
| in all | 488 | 431 | 21 | 264 | 183 | 1 |

The other 36 attempts were called off. None failed without a fault. One more journey never began, as libvirtd took over a minute to start.
Journeys that were cut short to free the machine are not counted.

## What it found

- **A qcow2 guest was lost** when its host was fenced in the switchover. [That is mended](bugs/qcow2-dropped-at-a-fenced-switchover.md); the counts are from before.
- Under libvirt, one guest arrived paused after a long stall of its source's host. The hook goes on only after an I/O error, so it needed `virsh resume`.

The first run of the short form met two more cases, in each of which a rightful bare target stayed paused. Its operator knew only `resume` and `cont` then.
It now also takes the manual's steps for these, and counts them.

- The source's host stalled before it had published the connection, and QEMU still reported success. So the target had no ticket, and needs the command in the log.
  Such a refusal with no fault still fails the campaign.
- A refused QEMU had not been ended on the target's host. Its locks kept the target out.

## Does it see a stale guest?

With the guard `guest_shows_a_ticket` removed, a journey on the mount failed in its fourth attempt and one on a socket in its fifth. One with no locks passed,
probably since its image is hardly ever free. The stale guest that waits for a free image was added for that, but the trial was not repeated.

At first a fault came at any time in an attempt. Under libvirt most of that time passes before the target's QEMU exists, so faults seldom met a switchover.

## Later runs

A longer run ended early, for a reason that its log does not give. It finished one journey, on a socket: 28 attempts, 25 migrations, 16 faults and 11 stale guests tried,
with no failure. Its unfinished journeys have no verdict.

The short form was then repeated over all nine ways, at loads of up to 280. **34 of 36 journeys passed,** with 136 migrations. Two never began, as libvirtd took over a minute
to start. Beside them, 20 of 20 runs of the histories with migrations or file exports passed.
[The review](reviews/changed-histories-and-campaign.md) has the change to libvirtd's start, and what the campaign lets pass.

## 2,600 migrations

104 journeys of 25 migrations each passed, at loads of 11 to 80. No stale guest wrote, no guest was lost, and no migration failed without a fault.
The journeys that were under way or queued when the first build's run was stopped have no verdict, and are not counted.

| Way | Attempts | Migrations | Failed in a fault | Faults | Stale guests tried |
|---|---:|---:|---:|---:|---:|
| mount | 447 | 375 | 22 | 248 | 232 |
| mount, qcow2 | 444 | 375 | 22 | 246 | 241 |
| mount, no locks | 420 | 350 | 25 | 234 | 214 |
| file export | 365 | 325 | 1 | 208 | 207 |
| file export, no locks | 366 | 325 | 2 | 208 | 189 |
| socket | 422 | 375 | 3 | 240 | 238 |
| libvirt, mount | 189 | 175 | 14 | 93 | 7 |
| libvirt, file export | 163 | 150 | 13 | 80 | 6 |
| libvirt, socket | 150 | 150 | 0 | 72 | 6 |
| in all | 2,966 | 2,600 | 102 | 1,629 | 1,340 |

The other 264 attempts were called off. Bugs were mended as the runs went on, so **only 825 migrations had every fix.** Nine rightful guests before those needed
more than `resume` and `cont`:

| The build, with each fix above it | Migrations | Refused until the logged command | Waited for the end of a stale QEMU |
|---|---:|---:|---:|
| As before | 400 | 0 | 2 |
| [A socket's fenced switchover](bugs/socket-guest-lost-at-a-fenced-switchover.md), and [no poll of a Unix socket](seeing-a-connection.md) | 1,000 | 3 | 3 |
| [A fenced guest's locks](bugs/fenced-guests-locks-keep-its-successor-out.md) | 375 | 1 | 0 |
| [A fenced source's links](bugs/fenced-source-publishes-no-link.md) | 825 | 0 | 0 |

From the second build on, migrations with locks were no longer slowed. No guest under libvirt arrived paused, so that known issue was neither met nor mended.

**A pass shows less than it seems to.** The first build could lose a socket's guest in a window of some 10 ms, and no journey hit that. Directed tests,
which stall the one command, found it at once.
