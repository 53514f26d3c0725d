# A tool's brief lock defeated every later name

A guest with no locks was migrated, and could not write. **Fixed.** Found by the review of c8361e0.

**How it showed.** `qemu-img resize` had run beside the guest at some time.

**Cause.** `is_locked` was never cleared within a tenure.

**Fix.** It is cleared when the last lock goes and the lease stays.

**Test.** `test_a_tools_brief_lock_does_not_defeat_a_later_name`, and `a_source_lets_go_although_a_tool_once_locked_its_image`.

**Cost.** A compare-and-write at such an unlock or close.

**Attacks.** None beyond a reading of the change. The test fails on the programs of 798fa8f.
