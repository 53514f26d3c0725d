# A host whose slot cannot be read hangs

Broken: P5, and that damage fails only the files that it concerns. Open: a fix of the hang was tried, and undone. Found by the review of c8361e0.

**How it showed.** With a medium error on its slot, a host's requests got no answer, and no peer took it over.

**Cause.** Its heartbeats fail, so it waits to be confirmed. A takeover begins with a write to that same sector.

**Fix.** We had the host fence itself once its heartbeats had failed for the stale window, if the array read sector 0 and not the slot. That turned a wait into the end of every guest (below), which is worse.
It would also take a resume that asks again once the slot can be read. And it freed no image: the slot is the only place
that says who may replay, and a plain write to mend it could undo a takeover that nobody can read.

**Test.** `test_a_host_whose_slot_cannot_be_read_answers_its_guests` and `test_the_images_of_a_host_whose_slot_cannot_be_read_are_freed` are expected to fail.

**Cost.** None.

**Attacks.** With that fix, no host fenced itself while the array failed everything or every CAW, was full, or was not ready. No write was lost, and the slot was taken over once it could be read.
But the host rejoins while its old slot is still unreadable, and so cannot rule out a rollback: `atsfs resume` refused its guests for good. Before the fix they went on. One bad 4 KiB sector fenced two hosts at once.
