# One verdict, and resuming after a takeover

What this says of unflushed writes no longer holds: atsfs now [writes through](write-through.md).

**Result.** One comparison of tenures says whether the disk has changed since a guest last saw it, for a release, a migration, a
restart and a resume. A fenced guest may resume if no other host has had its disk, and its unflushed writes read back intact. It
holds, but for whom it binds:
[a token now passes to a guest's next descriptor, and a reader can be a rival](binding-the-guest.md).

"Has the disk changed since this guest last saw it?" had four answers: a write count kept at each release, two
checks at QEMU's lock, and an export's record with its own idea of a tenure. A restart of the mount and a resume
would have made six. None of the choices below was a matter of speed, so there are few numbers.

## One token

| option | why not |
|---|---|
| a wrapper in `src/volume` round the old `Handle` | it forwards fourteen calls, and the release that supersedes a handle happens beneath it |
| a new `Handle` for each incarnation, made by the front end | each front end would again decide what carries over |
| **the `Handle` moves, and all that it knows is a `Token`** | chosen |

Laid side by side, the four rules turned out to be one comparison: is the tenure that last wrote later than one that I
remember? They differ only in which tenure is remembered, so write counts left the verdict altogether. The export's
guess that its own first write had moved the count by exactly one became "the last writer is the life in which I was present".

We tried to keep one remembered tenure, and need two. A handle whose *host* let go may still write after another
process of that host has: programs share a file. A *guest* that handed over may not, for that process may be its target.

An exported guest that has handed over is asked nothing at a restart but whether the LUN is the same (`Occasion::comeback`). It has
flushed and holds nothing, so a takeover cannot have cost it anything, and the question at its next run catches any writer.
We first judged it as a restart, which refused it for good. The mount cannot know that whoever unlocked has flushed, so its handles still need a resume.

A restored handle is never null. It is attached to the new incarnation at once and fails every request until it is woken,
so no front end has a state in which a descriptor has no handle.

## Who has held it since

The root page shows writers. A host that locked the image and never wrote shows only in the lease.

| option | why not |
|---|---|
| the lease's tenure is unchanged | tidying raises it, and so does the resume itself |
| `last_holder` is still this host | not for a backing image, whose last holder is some other host all along; and any lock here hides a peer's |
| count changes of host | the same for a backing image that its last writer takes again |
| the tenure of the last foreground hold | our own claim overwrites it, so it cannot be read under the lease, and a guest's second handle is refused for its first |
| **the last two hosts, each with its tenure** | chosen: 12 bytes, no command, and it names the host |

The verdict is asked twice. The first time needs no lease, so that a guest that will be refused neither waits for the
image nor becomes the rival of the guest that has it. The second is the one that counts.

## What the array kept

A peer's takeover flushes whatever the cache still has. Whether that was everything, nobody is told.

| option | why not |
|---|---|
| refuse any guest with unflushed writes | that is nearly every guest on a volatile cache |
| believe the array's notices | [it need not send any](lost-cache.md) |
| send the saved writes again, under the new lease | the journal's half would need a second replay, onto maps that a tidier may have changed |
| **read them back, and compare** | chosen: it writes nothing, so it cannot break P3 |

The comparison is made once, while the host rejoins, because the saved writes must then make room for the new life's.
It costs a flush and a read for each saved write. Its result is a list of files, kept with the lineage.

A plain comparison of everything would refuse all guests whenever one was started elsewhere. So each data write is
saved with its file, and a difference is held only against that file. These differences are no loss:

- **The block is no longer in the file.** The guest discarded it, and a tidier has freed it. Only a map that has been replayed
  can show that: before the replay a first write's block is in no map either.
- **A journal page has been overwritten** by the slot's next host, and the file's root says that it was replayed.
- **A write that failed with the fence has landed on top.** It is saved too, as in doubt, and never sent.
- **Map pages and the pool's zeros** are not compared. The journal covers the first, and the second are in no file.

Three rightful guests are still refused. One had a write in flight over an unflushed one when its daemon was *killed*, so nothing
recorded the doubt. One had its journal pages overwritten *and* its root rewritten by a tidier. One slept through two takeovers that
both lost writes, or one that hit over 400 files. Saving every write before it is sent would mend the first, at a price on each write.

## Lost, but never answered

The array's answer is not the guest's. A guest that writes through hears nothing until the flush, so the only writes that it
can lose are those it still waits for. The history checker found such a guest refused for a discard whose flush had stalled.

| option | why not |
|---|---|
| mark each saved write as told or untold | a journal page holds the records of many guests |
| note each change between "all answers flushed" and "not" | an export's record is a file, which a write-back guest would rewrite twice for each flush |
| trust the guest's cache mode | it may have switched with writes unflushed, and a cache may have come on unnoticed |
| **the export records that its answers are flushed** | chosen: set by a real flush, cleared before any answer without one, so written only when the mode changes |

It excuses only what a comparison has found, never a failed flush or a lost run directory. A held request used to repeat only
the step that met the fence. That would now flush a write that is gone and call it done, so a change that a resume overtakes starts again.

In doubt the guest is still refused: if it writes back, if it is on the mount, or if the lost write was its first on a known cache.

## After a failed flush

The comparison believes a read. But an array that has failed a flush may mark the data clean and go on serving it from
its cache, as Linux's page cache does. And a host that knew of no cache has saved nothing, so there an empty comparison,
or an empty resend, passed for proof. The simulation showed a guest going on without a write that it had been told of.

| option | why not |
|---|---|
| an export that died of a flush is never resumed | it leaves the mount's guests, and neighbours whose writes the same flush covered |
| every failed flush breaks the lineage | the next life of the host usually sends the writes again, and that is proof |
| read back with FUA | it trusts the array at the very point where it has just failed |
| **the device notes, beside the saved writes, what would still make up for it** | chosen: one word, `ResendPolicy`, stored before anybody hears of the failure |

A flush that failed for a *peer* is not known here. So the comparison begins with a flush of its own, and once that has succeeded,
whatever a read shows is on the medium. A write that the array dropped is then found missing (`a_flush_that_failed_for_a_peer_hides_no_loss`).
That leaves an array which calls the later flush good, and goes on showing data that it will never write out. It lies about a flush,
which is [outside the fault model](../docs/array-freedoms.md), and it deceives the hosts that never went away just as well. Nothing cheap helps:

| option | why not |
|---|---|
| the peer notes its failed flush on the LUN | it fences itself at that reply, and may never come back |
| write the compared data over itself, by compare-and-write | a command for each sector, with no lease, and no array is tested for doing that atomically against a new owner's plain write |

## The libvirt hook

libvirt calls no hook at an I/O error, and a guest whose export holds its requests is not even paused. The daemon could
run a program after each rejoin, but would then have to start processes, and reach libvirt from its sandbox. So the hook leaves
one process on the host, which asks the daemon every 2 s. That question costs the array nothing while no guest waits.

## Wrong guesses

- Guests are the first users in the simulation to keep a lease beyond their daemon's death. Seed 1000000973 then showed a lease granted before
  the dead life was recovered. A successor had adopted it, died and been recovered first, so the grant was right. The checker now follows a claim to its heir.
- We took "wait until the handle's last life has ended" to be harmless. A guest that reconnects to the same daemon is restored
  in that very life, and waited for it. An existing test of hostile guests hung.
- The checker that every refusal has a cause first failed on hosts that came back with a new local disk. They have no saved
  writes to compare, so the refusal was right and the checker was wrong.
- Seed 1008002123 refused a reader "as written", and we suspected the verdict. The token was at fault: it noted what it saw when
  its request *returned*, and by then an unmount had given the lease up again. It now looks while the lease is held.
- Seed 10109 refused a guest "for nothing", and the refusal was right. Its host was paused between the landing of its first write and
  the answer, and a peer held the image meanwhile. The checker dated the lease from the answer, so it would also have passed a
  resume there. A lease now dates from no later than its host's recovery.
