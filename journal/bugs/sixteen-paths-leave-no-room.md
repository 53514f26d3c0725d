# Sixteen kernel paths that all go leave no room for a new one

A hang for good. Open. Found by the review of c8361e0.

**How it showed.** The kernel removed all sixteen paths in one outage, and the host took no new one.

**Cause.** A slot has sixteen bits for paths. A path that has gone keeps its number until another has removed its key.

**Fix.** None yet. Three were worked out, and none was built. To use only fifteen breaks the promise of sixteen. To give
an idle path's number away at once leaves two nexuses with one key: if the old one returns while the new one has lost a
write, it passes for its heir, and that write is never fenced. And under load no path is idle. What would do is a
seventeenth key, which only preempts the others and is then exchanged for a free one.

**Test.** `test_sixteen_paths_can_all_go_and_come_back` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
