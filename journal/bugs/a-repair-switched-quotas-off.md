# A repair switched every quota off

**Found by** an independent test of repairs.

**How it showed.** After a repair of the root directory's attributes, 300 MiB could be written under a quota of 32, which `atsfs quota` still showed.

**Cause.** Hosts look for quotas only if the root directory has a mark. The repair took the lost record for an empty one. The mark that keeps the last 2% for writes went the same way.

**Fix.** A lost record of the root directory gets both marks, since a mark too many costs only reads. A file's own quota, limits or protection cannot be worked out again,
so the plan now names each file that may lose one.

**Tests.** `test_quotas_outlast_the_attributes_of_the_root_directory` and `test_a_repair_names_the_directory_whose_quota_is_lost`.

On an upgraded volume protection is also noted beside the file's attributes. A file whose lease is lost is protected again if it ever was. The repair erases the menders' copies of what it writes anew,
which would otherwise outrank it. Test: `test_protection_outlasts_the_repair_of_a_lease`.
