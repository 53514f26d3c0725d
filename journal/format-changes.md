# Changing the format under running hosts

**Result.** Whatever is added to the format waits behind a feature flag, which goes on only when every host knows it; unknown bytes are refused.
This holds. The conversion from format 1 and the first five flags [have been removed](#what-was-removed).

## The problem

Format 1 had a version number and nothing else. A daemon decoded the fields that it knew and wrote
zeros after them, and a journal sector that it could not understand was the end of the journal. So no
field or record could be added safely. We knew from reading; with the two new guards removed, a test
now shows a new field erased in all nine places that it tries, and a new record skipped.

## Unknown bytes: keep them, or refuse them

Keeping them would let a new daemon publish a field before the others are upgraded. But an old daemon
that keeps a field while it changes the rest may leave it wrong: a count that it did not raise, or a
name that outlives its file. Each new field would need an argument of its own, and records that are
built afresh, such as a slot's next life, would need a rule too.

So there is one rule. Nothing new is written until its feature is on, and a feature goes on only when
every host knows it. Unknown bytes should then never be met. If they are, they are an error of their
own kind and not damage, so a takeover yields and a repair refuses. There are no classes of flag, as
ext4 has for what an old reader may ignore: with a rolling upgrade, nobody needs to stay old.

## The race with a joiner

An old daemon reads the superblock, and takes a slot some unbounded time later. Options, on paper:

1. **Every joiner rewrites the superblock** after it has its slot, so that the upgrade's
   compare-and-write fails if anybody joined since it read the slots. No new field, but every mount
   writes the one sector that all depend on, and 256 hosts that start together fight for it.
2. **The upgrade proposes, and an old joiner that sees a proposal gives up.** An upgrade that dies
   then keeps old daemons from restarting until somebody notices.
3. **The upgrade proposes, and an old joiner strikes the proposal out.** The commit is a
   compare-and-write against the proposal, so it fails. A dead upgrade holds nobody up.

We built 3. It adds one read to a mount. Each side writes before it reads, and a scenario stops either
side at each of its commands. Each of the three rules has a mutation that lets an old host work.

Two things were missing from the first draft. The superblock's copy must get the feature first, or
a repair from the copy would switch off what is in use. And on an array with no FUA a peer can read
the commit before it is durable, so a host flushes and reads again before it uses a feature.

## From format 1

The old program knows none of this, but it refuses a higher format number, and it registers its key
before it reads the superblock. So the conversion writes the number first, then preempts every key,
and only then trusts that the slots are idle. If a host got in after all, it puts the old superblock
back. It also looks once before it fences, so as not to stop guests that have just started.

With timed fencing there are no keys, and it waits instead. That did not keep out an old daemon whose paths were
down for longer, so the conversion [now closes the slots](reviews/reviews-of-the-disk.md) to it as well.

**A crashed host's journal is refused, not replayed.** Replay would need the old journal and the old
maps, a second copy of the most delicate code, to be run once. Translating the journal in place cannot
be resumed. The old program replays it with one `atsfs evict`, which the refusal names.

The superblock counts the steps, so a step has to survive only its own interruption. The test converts
a volume that the old program really wrote, and cuts the conversion off at each command in six ways.

The tables do not move, since the data starts right after them. That is why an upgraded volume has
[fewer journal pages](journal-pages.md), and why one with under about 3 MiB of journals in all is
refused. `format` never chose so little by itself.

## What later changes need

A new field goes at the end of its record, a new kind of journal record after the last, and either is
written only under `HostSession::has()`. The features come second in the superblock and are checked before
the rest, so a feature may also widen a limit, or be one that only `format` can set. There are 32 bits.

## What was removed

Format 1 was never released, and its conversion cost 1,100 lines of product and 1,300 of tests. Each of the first five flags cost a second behaviour
to test and to explain, for volumes that nobody has. So the conversion went, and the five bits are now part of the format: always on, and a volume without them is refused.
We kept the bytes as they were, and did not begin a format 3, so that a volume of 0.2 mounts as it is and its hosts can be upgraded one at a time.
The switch itself stays, and the simulation tries it with a feature that adds nothing.

We first let the fields for a migration without locks into the format as well, with no flag. A host of 0.2 would then have refused every lease that a newer
host had shared or handed off, in the middle of a rolling upgrade. They are the feature `handoffs` now.
