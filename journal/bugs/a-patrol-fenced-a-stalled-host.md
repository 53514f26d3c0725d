# The mending of an unused page fenced a stalled host (D315)

An independent test met it.

**Cause.** A mender needed every host that had not answered, although nobody waited for the page.

**Not fixed.** A first attempt needed them only while a request on the mender's own host waited. An independent test then found that a peer's request waited out the whole stale window. The second let that peer need them too, and 17 of 2,000 seeds showed a takeover with no need that the checker knows. [Both](../patches/idle-mending-needs-nobody.patch) are undone.

**Cost.** None.

**Test.** None. The patch has two scenarios.
