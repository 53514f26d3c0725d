# One of two restores let stale memory in

Found by an independent test of clients.

**How it showed.** Of two `virsh restore`s of a stale save at once, one succeeded and wrote the newer disk.

**Cause.** The hook left one note for each domain's name, and took a start with no note for a boot. The first start took the note of both.

**Fix.** Each restore or migration has a note of its own, and the XML that libvirt then starts has that note's name.
An independent test showed that an offline migration left that name in the definition, so that a later boot passed for an arrival. Such a note now counts for nothing.

**Cost.** A domain that has arrived has one more element in its metadata.

**Test.** `tests/guests/test_simultaneous_restores.py` and `test_offline_note.py`.
