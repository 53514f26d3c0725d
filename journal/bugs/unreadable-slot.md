# A host whose slot cannot be read hangs

Broken: P5, and that damage fails only the files that it concerns. The hang is fixed, and the rest is open. Found by the review of c8361e0.

**How it showed.** With a medium error on its slot, a host's requests got no answer, and no peer took it over.

**Cause.** Its heartbeats fail, so it waits to be confirmed. A takeover begins with a write to that same sector.

**Fix.** The host fences itself once its heartbeats have failed for the stale window, if the array reads sector 0 and not the slot. That frees no image: the slot is the only place
that says who may replay, and a plain write to mend it could undo a takeover that nobody can read.

**Test.** `test_a_host_whose_slot_cannot_be_read_answers_its_guests`, whose read hangs without the fix. `test_the_images_of_a_host_whose_slot_cannot_be_read_are_freed` is expected to fail.

**Cost.** If the array mends the sector after the stale window, the guests have had errors and must be resumed. They used to go on, unless a peer was quicker.

**Attacks.** No host fences itself while the array fails everything or every CAW, is full, or is not ready. No write was lost, and the slot was taken over once it could be read.
But the host rejoins while its old slot is still unreadable, and so cannot rule out a rollback: `atsfs resume` refused its guests for good. Before the fix they went on. One bad 4 KiB sector fenced two hosts at once.
