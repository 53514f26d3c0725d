# One memory snapshot cost a later migration's target its disk

Broken: that a new name undoes a cancellation. Fixed. Found by a tester, in [a fix](late-target-without-locks.md).

**How it showed.** A guest with no locks was saved to a file, went on, and ended. A later guest's name was cancelled and given again while its
target waited. That migration completed, and every write then failed.

**Cause.** One count stood both for a source that went on and for a cancellation. So that no name would undo the first, none undid the second either, for ever.

**Fix.** A cancellation keeps the count that it replaces, and a new name for its host puts that back. A new field would have made the lease
unreadable to earlier daemons, so the count is XORed into `cancelled_for`. Another host's tag gives a number that is too large to lower anything.

**Test.** `test_a_new_name_undoes_its_cancellation_although_a_source_once_went_on`. Without the fix its second target cannot read.

**Cost.** The field's meaning is wider, and the same if no count was replaced. Otherwise an earlier daemon's name does not undo the cancellation.
A name no longer undoes an earlier cancellation for another host as well. It can undo another host's by chance: once in 2^32, times the image's count of handoffs.

**Attacks.** Only by reading: cancellations for two hosts in turn, a name that is given twice, and a source that goes on between them. Nothing was found.
