# Trying to break the mending

A reader who wrote none of it looked for the cases that its tests lacked. The stories are in `tests/simulation/scenarios/mending_traps.cc`.

## Found, and mended

| Case | What happened | Cure |
|---|---|---|
| A recoverer is paused in its replay, its slot and its victim's are destroyed, and it writes its own again after the call | It was neither heard nor shut out. Its late page of the map wiped synced data, in 3 of 8 seeds. | The mender hears all hosts again after the shutting out. |
| A page of inodes is unreadable for 8 s, and the only copy has a former name | Zeros went over a sound page, and the image lost its name, in 8 of 8. | A host proves its copy before it says that it has one. |
| One host alone cannot read the slots | It zeroed them every two seconds, and was never taken over, in 8 of 8. | Zeros that have not helped are not repeated for a minute. |
| A grow has reached only the superblock's copy | One misread of sector 0 gave a joiner its own size. In seed 1099000243 a peer failed a write to such a block. | The joiner refuses. A host believes the copy where a map names such a block. |
| A LUN with no reservation has a stranger's sector 0 | Found by reading: `--restore-reservation` would mount by the copy, and write over it. | The copy serves only under a standing reservation. |
| A mended region began again at tenure 1 | Found by reading: a replay that starts too early could apply an old free. | It takes a large random tenure. |

## Found, and left

- D83, on real daemons: 205 s for one page of regions. A release waits for the mending, the checkpoint for the release, and the answer
  for the checkpoint. [The cure](../bugs/four-remainders-of-the-mending.md) passes 24 seeds of its story, which fails in 4 of 8 without it.
  It has had no random seeds. With it, a release that gives up just as its host's testimony lands may leave the region owned until that host leaves.
- D84 (seed 270000438), D85 and W16. The last two come from reading.
- Seed 1099000025: `evict` fails with the array's error if the slots are destroyed twice while it runs.
- From reading: if sector 0 is misread for a whole join, and a grow was cut short, the joiner keeps the larger size.

## What held

- Passing misreads and read errors, on one host or on all, for seven kinds of page: 120 seeds.
- A mender that is killed, paused or stalled at any write, beside a second one: 400 seeds.
- A wrong guess: that a life with no journal page keeps its claims after its slot is mended. They were void in 120 seeds.
- Random faults with bad sectors: 2,700 seeds, and 900 with snapshots too, which no range had combined. The three red ones are above.
- Three real daemons on a volume that filled up, with snapshots, a protected image, kills, restarts, pauses, and two `check --repair` at once:
  17 damaged or passingly unreadable pages, 9,468 pages compared and none wrong, and `check` clean. The writers were scripts, not QEMU.

Not run: saved guests, a wholly wiped LUN, and several damaged pages at once.

## Two commits of changed tests, read and not run

- 13461d8e keeps every assertion, and only aims the faults anew. But no test now shows that, with mending on, damage fails only its own file.
- f9078314: the held stat is as strict. The simulation's new excuse is a real loosening, though a narrow one: it only excuses a refused
  resume, and only if a later life has ended whose event shares the sector.
