# The root's bad attributes lifted quotas (D173)

An independent test of quotas found it.

**Cause.** Only that page said whether the volume had any quota, and to refuse without knowing would stop volumes that have none.

**Fix.** Two marks in the root's lease say so too. They are set before the attribute, and by any host that meets a quota from an older version. Where a marked quota cannot be read, newly opened files cannot grow.

**Cost.** That also holds for a root whose quota has since been removed.

**Test.** `test_an_unreadable_quota_of_the_root_holds`.
