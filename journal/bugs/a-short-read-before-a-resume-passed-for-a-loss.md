# The histories took a short read before a resume for a lost write

**Found by** `test_file_exports_under_random_faults[outages]`, once in about 25 runs on an overloaded machine. The product was right.

**How it showed.** "A write was lost: the read returned zeros". A read of 1,152 KiB had returned its first MiB while its host was being evicted. The next three requests got `EIO`.
After a resume the guest read the write.

**Cause.** The kernel splits such a read, and returns the first part if the second fails. The check knew that, but demanded that every later request of the handle fail, and a resume ends that.

**Fix.** They must fail until the guest's next resume. The failed record passes now.

**Elsewhere.** An array that fails commands can cut a read short too, with no harm to its handle. No run had met that, but a real mount showed it with a medium error in the second part.
It is accepted just where `EIO` is: during that host's `fail_commands`.

**Test.** The stories `large_read_stops_short_at_a_fence_before_a_resume` and `large_read_stops_short_while_the_array_fails_commands`. Both fail without the fix.

**Cost.** None is known.
