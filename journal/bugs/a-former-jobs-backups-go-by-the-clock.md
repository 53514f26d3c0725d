# A former job's backups went by the clock, or never

**Found by** an independent check of the promises, on a calendar that it could move.

A disk passes from one backup job to another when it is renamed into another directory or moved to another volume, or when its job is stopped and made again.

| What happened | Why |
|---|---|
| Twelve monthly backups went in one round, on a host whose clock was far ahead. So they did if the old job's last round had a clock that was behind. | The old rule had "run out" by the difference of two timestamps. |
| On a volume, with `--keep 30d` in both jobs, every round failed from the 22nd day on. | All 30 old backups stayed beside the new ones, until the image had no room for another snapshot. Time was read from the newest backup, so it then stood still. |

## Cures that failed

1. The new job's rule chose among all. A shorter rule deleted the history at once.
2. Each backup recorded its rule, which chose among all. The new job's backup of the same day displaced the old job's, and was then pruned by its own rule.
3. All of a former job's backups stayed until its longest period had passed. That brought a second notion of age beside the counting of periods, and the two bugs above.

## The cure

There is one notion again. **A former job's rule goes on choosing among all of the disk's backups, for as long as it keeps one of that job's own.** Within a period it prefers its own.
What another job took while the former one still had the disk does not count against it. Our first version counted that, and the same check lost five weeks of a weekly job beside a nightly one.

So history ages as if the disk had stayed, a wrong clock costs one backup as it does anywhere, and two jobs with one rule take the room of one. The cost is that the old rule also keeps some of the new job's backups until it ends.
Two different long rules can together still want more than a volume has room for. That is D783 among the known issues.

`DisksHistory` in src/cli/backup/keep_rule_test.cc has the cases.
