# An unreadable quota counted as none

Broken: a quota holds. Fixed, but not for the root directory. Found by reading.

**How it showed.** With a bad sector under a directory's attributes, a file that was opened later grew without limit.

**Cause.** What could not be read was left out of the file's quotas.

**Fix.** Such a file gets `ENOSPC` for a new block, so its guest pauses or waits, and the log names the directory. A file whose quotas
were known keeps them. The root's own attributes are exempt, and so is every directory while they are unreadable on a host that has
never seen a policy: one bad sector would otherwise stop a whole volume, even one that has no quotas.

**Test.** `test_nothing_grows_beneath_a_directory_whose_quota_is_unreadable` is never refused without the fix.

**Cost.** On a volume with any quota or directory limit, newly opened files beneath such a directory cannot grow, even if it had no quota.
