# A host whose slot cannot be read hangs

Broken: P5, and that damage fails only the files that it concerns. Open. Found by the review of c8361e0.

**How it showed.** With a medium error on its slot, a host's requests got no answer, and no peer took it over.

**Cause.** Its heartbeats fail, so it waits to be confirmed. A takeover begins with a write to that same sector.

**Fix.** None yet. The host could fence itself, which would give its guests errors, but free no image.

**Test.** `test_a_host_whose_slot_cannot_be_read_answers_its_guests`, which is expected to fail.

**Cost.** None.

**Attacks.** There is no fix to attack.
