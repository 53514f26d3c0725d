# Filling the journals

**Result.** Each host writes an empty page to every place of its own ring that has no intact one, in the background. Its slot says how far it has got.

**The problem.** A format leaves the journals alone, and that had three effects.

- A full thin array refuses a journal's first lap, since it has no space there. Every truncate, and every tenure's first write, then fails on that host.
- [Zeros show no end](bugs/zeros-end-a-journal.md), so one unreadable copy of a new ring stopped a takeover.
- [A destroyed last page](bugs/journals-last-page.md) looked like the end of a new ring, so nothing could report it.

| Who fills | Cost | Verdict |
|---|---|---|
| `format` and `upgrade` | 256 rings of 64 MiB are 16 GiB, of which 48 hosts use 3. `upgrade` cannot write a live host's ring. | not built |
| A host, as it joins | 64 MiB before the first request. It failed `a_restart_with_125_images_takes_few_round_trips`. | tried |
| A host, in the background | 512 KiB in each 4 s, for nine minutes. It hurries to keep 128 pages ahead of the journal's end. | chosen |

**It reads first.** An earlier life's pages are a repair's evidence, so they must stay. Reading also means that nothing has to be remembered between
lives, and that a page which a crash has torn is mended. So each life reads its ring once, and usually writes nothing.

**The journal keeps off.** An empty page that landed late would cover a record, so no record is sent to those places meanwhile. A first write waits for that only
just after a mount, or in a burst of over 128 pages in the ring's first lap, and then for one write.

**What a ruined end means.** A write that was cut off can leave garbage in both copies too, and then nothing was answered. The LUN holds the same bytes in both cases.
So the takeover goes on, and the event, the log and `status` say what may have been lost. A repair says it in its plan.

**What remains.** `filled_end` is a heartbeat old, so an end beyond it is not judged. A slot keeps only its last four events. Root pages and leaves
are not filled, since that would take 512 MiB and 2 MiB for each large image: a file whose map needs a new page cannot be closed while the array is full.
`--zero-ahead 0` switches the filling off with all other writing ahead.
