# A mender made an upgrade that had been refused

An independent test of the core found it. An older host could no longer mount.

**Cause.** An upgrade that an older joiner stopped left its features in the superblock's copy, which a mender believes.

**Fix.** It takes them back. One that is killed at that moment has said nothing, and may still be finished from the copy.

**Cost.** None.

**Test.** `test_a_refused_upgrade_is_not_made_by_mending_the_superblock`.
