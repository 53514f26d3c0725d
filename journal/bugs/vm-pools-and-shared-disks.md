# Domains with a pool's volume or a shared disk were not recovered

**Found by.** An independent test of guests under libvirt.

**How it showed.** libvirt did not find the volume. The second sharer of a disk got `held`.

**Cause.** The survivor's pool was older than the image. Any holder was an obstacle, even this host.

**Fix.** The recovery refreshes the domain's pools, and lets this host hold a shareable disk.

**Test.** `test_domains_that_share_a_disk_or_use_a_pool_are_recovered`.

**Cost.** A recovery waits for that refresh.
