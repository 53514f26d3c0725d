# Why a takeover waits for what it cannot read

Both cases were only reasoned through. No code was tried.

**A map page that is unreadable in both copies (D3).** A page of garbage is passed, since a compare-and-write proves it. Nothing proves a read error: a path or a
controller can give it for a while. To pass the page ends the journal that has its answered changes, and when it reads again they are gone. To keep the journal, the dead
life would have to end for some files and not for others, but one slot voids all of its claims at once. So an operator decides, by a repair.

**Zeros beside an unreadable copy at a journal's end (D5).** That is a place that was never written, or an answered page of which the array has zeroed one copy. The LUN shows the
same in both cases, and to go on [has lost data](bugs/zeros-end-a-journal.md). [Filling](filled-journals.md) tells them apart, and stays 128 pages ahead from just after the mount,
unless `--zero-ahead 0` forbids it. After a replay that was cut short, the unreadable copy may hold a page of which half was applied.
