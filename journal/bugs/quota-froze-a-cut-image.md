# At the quota, a truncate left an image unchangeable

**Found by.** An independent test of files and tenants.

**How it showed.** After a cut within a page that a snapshot shared, overwrites, discards and a rollback all got `ENOSPC`.

**Cause.** Every change waits for the zeroing of that page's tail, which needs a block.

**Fix.** That one block passes the quota.

**Test.** `test_an_image_that_is_cut_at_the_quota_can_be_overwritten`.

**Cost.** A quota can be exceeded by that block.
