# A machine that came back fenced its twin after 3 s

`test_two_machines_with_one_iscsi_name_and_host_name_fence_each_other` failed once on overloaded cores, and left no log. Reading gave one way for that, which a new test shows. It may not have been that run's.

**Cause.** A joiner watches a slot with its own host name for 3 s, and then takes it for its last boot's. An emulated twin can be silent for that long.

**Fix.** A machine that has notes of its own keys, and finds another in that slot, watches for the whole grace.

**Cost.** Such a machine mounts a grace later if the twin is dead.

**Test.** `test_a_machine_that_comes_back_gives_a_silent_twin_its_grace`.
