# A lone cgroup hierarchy of version 1 refused every tenant's socket

Fixed. Found while a test was written for a known issue.

**How it showed.** With one hierarchy of version 1 mounted on `/sys/fs/cgroup` itself, a QEMU that was not root's was refused: "cannot find the cgroup".

**Cause.** The daemon had no cgroup of version 2, and took that empty name for the tree's root. So it believed that its proxies could join cgroups.

**Fix.** With no cgroup of version 2, they stay in the daemon's, as on any other host with version 1.

**Cost.** None.

**Test.** `test_a_tenant_is_served_where_one_hierarchy_of_version_1_is_the_whole_tree`.
