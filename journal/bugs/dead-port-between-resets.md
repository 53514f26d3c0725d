# A host does not give up a dead port between others' resets

Broken: P9. Open. Found while the fix for a stalled format shifted the simulation's timing.

**How it showed.** The scenario `a_dead_port_is_given_up_between_the_resets_of_others` is red in seed 36, as it was at c8361e0. CI runs only its
first three seeds, so any change of timing can make it red there. A first version of that fix did.

**Cause.** Not found. One host seems never to finish logging in between two resets.

**Fix.** None was tried.

**Test.** `test_a_dead_port_is_given_up_between_the_resets_of_others_in_every_seed`, which is expected to fail.
