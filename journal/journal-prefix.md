# The journal is a prefix, and a release checkpoints only its own object

**Result.** Journal writes overlap but are acknowledged in order, and replay stops at the first gap. A release checkpoints only
its own object, and each map page is written twice with a flush between. It holds, but for a record's two copies, which are
[now whole pages in two places](journal-pages.md).

Decided on paper, before there was code to measure.

## Gaps

A first write must cost one round trip, so a journal write cannot wait for the one before it. With
several in flight, a crash can leave any subset.

1. **Replay every intact sector.** Then every record has to be safe without its predecessors, and
   they are not. A `map` needs its `add_map_block`. A `discard` whose `map` was lost leads to a free
   of a block that the region never gave out. Counters drift. Each case needs a flush or a special rule.
2. **Send out of order, acknowledge in order, and stop replay at the first gap.** Nothing after a gap
   was acknowledged, or at least nothing was flushed. A write may wait for an older one, which was
   sent earlier and is nearly always back first.

We chose 2. Its danger is a gap that is really damage, which would drop fsynced records silently. So
each sector is stored twice in the same write, and says how much of the journal was durable when it
was sent. A gap below that stops the takeover rather than lose data. A sector that cannot be read is
not a gap either.

## Release

We first meant to move the journal's tail past every record of an object before releasing it. That
makes a handoff wait for a checkpoint of all 125 images on the host, and a heartbeat.

Replay has to check owner and tenure anyway. If it checks them for the file half and the region half
of a record separately, a release need only write back its own object, after a flush of the journal.
The half that remains is then always in the durable prefix.

## Torn pages

1. **Two copies, written in turn** (the newer wins). One write for each checkpoint. But a flipped bit
   in the newer copy silently brings back the older map, which may point into another file.
2. **Page images in the journal.** The journal grows by 4 KiB for each page touched.
3. **Two copies, both written, with a flush between.** Twice the page writes, off the write path.

We chose 3, the only one of them in which damage to one copy at rest is harmless.

## Wrong guess

We expected replay to recount each file's blocks. That reads up to 33 MiB for each image, 125 times,
inside a failover budget of 3 s. The root page now notes the sequence that its counters reflect.
