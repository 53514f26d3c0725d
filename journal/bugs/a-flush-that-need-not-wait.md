# A test waited for a flush that needed no command

Broken: a test. Fixed. Found by `./dev test --all` on 340bdbe8.

**How it showed.** `test_each_front_end_in_each_mode_that_we_advise[threads]` waited 300 s for both of its guest's flushes to hang in a stall.

**Cause.** For 50 ms an answered write [vouches for one fsync](../vouched-fsync.md), which is then rightly answered with no command. The test wrote, stalled the array, waited until that held a command, and flushed.
That wait usually lasts until the next heartbeat, but it can end at once. The failed run did not record which flush was answered, so this is inferred.
With that wait taken out, the test failed in the same way in one run of four. With a pause of 100 ms before the stall as well, it failed in none of four.

**Fix.** The test lets the vouchers lapse before the stall. Its assertions and limits are unchanged.
