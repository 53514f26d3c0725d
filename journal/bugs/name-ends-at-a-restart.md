# Any restart of the named host ends a handoff's protection

Broken: P4. Fixed.

**How it showed.** After `atsfs handoff --to h1` and an orderly restart of h1, a third host wrote or deleted the image 3 s into the name's minute.

**Cause.** A name was an incarnation, and ended with it. A restart passed on only the names of open files.

**Fix.** A name belongs to a host (`src/lease/successor.cc`). While its slot still shows the named life, peers find the heir by its name, and add up
both lives' heartbeats. Once the slot is reused they go by two new fields: a hash of the host's name, and the name's end on that host's own clock. A fresh minute for each
life would have been simpler, but every restart would then bring back names that lapsed days ago.

**Test.** `test_a_name_keeps_a_third_host_out_through_restarts_of_its_host`, and the mutation `name_passes_to_a_later_life`.

**Limits.** A name keeps nobody out while its host is not mounted. Until `tickets` is on, that of a closed file ends when its slot is reused.
