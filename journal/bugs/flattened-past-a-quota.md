# An idle clone was flattened past its quota

Broken: a quota holds. Fixed. Found by reading.

**How it showed.** A directory with a quota of 20 MiB used 98 MiB after `atsfs flatten`.

**Cause.** A host knew the quotas only of open files, and let any other grow.

**Fix.** The flattener, and the look at its progress, have the host read the clone's quotas and keep them meanwhile. The command
says that the quota is full, and the flattening goes on by itself when there is room.

**Test.** `test_an_idle_clone_is_flattened_only_as_far_as_its_quota_allows` finds those 98 MiB without the fix.

**Cost.** A few reads every two seconds while a clone is flattened.
