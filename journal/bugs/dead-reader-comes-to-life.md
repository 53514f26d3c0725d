# A dead host's reader lease came to life after a repair

Writers got EBUSY for a file that nobody had open. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** The first MiB was wiped and repaired. Some mounts later `atsfs ls` showed a reader.

**Cause.** A destroyed slot starts again from the last life that wrote to its journal, so numbers are used twice. The repair cleared such writers, but not readers or successors.

**Fix.** It clears the readers of every destroyed slot, and writes a new lease where the successor's number would be used again.

**Test.** `test_a_dead_readers_lease_does_not_come_to_life`. Without the fix a later life is listed as reading. The successor has no test.

**Cost.** A guest whose image gets a new lease for its successor is not resumed.

**Attacks.** A host was named as successor, both hosts were killed, and the first MiB was wiped. After the repair no later life of that slot was named, and the writer's fsynced data was there.
The programs from before the fix name it again.
