# A replay with no lease believed an old root copy beside a spoilt one

Broken: P1. Fixed, and the rest [later](replay-guesses-a-release.md). Found by a tester; it came with the replay past a destroyed lease.

**How it showed.** A file's lease was destroyed, one copy of its root page was old and the other destroyed. The takeover wrote the map of the live peer that
held the file by then.

**Cause.** A root page that lacks a record passed for proof that the dead host still held the file, although the copy that was left might be the older.

**Fix.** It is proof only if both copies are intact. If both are intact and old, the array has taken back two durable writes, and nothing that we record tells
that from a host which never released the file. A record of each release in the journal would; that came later.

**Test.** `DamagedTakeover.NorOneWhoseRootHasAStaleCopyAndASpoiltOne` sees the map written without it.

**Cost.** A destroyed lease beside one destroyed root copy now waits for a repair.

**Attacks.** On real processes, an old copy beside a spoilt one, and beside a sound one, lost none of ten fsynced writes. Two old copies still lose all ten.
