# An upgrade left files with no copy, or with an old one

An independent test of upgrades found both. After one bad page a template could be written, or a former owner had an image again.

**Cause.** The root directory's copy says that all files have one, but it could be written first, so a restart ended the copying. And a host that had not heard of the upgrade changed rights with no date, after a peer had made the copy.

**Fix.** The root waits for all other files. The copying begins once every host has heard, and a host reads again what it changed before that.

**Test.** `tests/operations/test_copies_at_an_upgrade.py`.

**Cost.** The copies are made later after an upgrade.
