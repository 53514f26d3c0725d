# An asynchronous append that failed left zeros, and then its second MiB

Broken: that an append lands or fails. Fixed for `O_APPEND`. Found by a tester of the fix for refused appends, and older than that fix.

**How it showed.** Two programs made direct, asynchronous appends of 2 MiB while a thin array was full for moments. In one run of three, an append that got ENOSPC left a
MiB of zeros and its second MiB. No write that succeeded was harmed.

**Cause.** A piece [shares the fate of the one before it](zeros-between-pieces.md) only while that is in `grow_in_turn`. One that fails earlier, as when its claim of the lease is
refused, is forgotten, and so by reading is one that ends before the next arrives. The next piece lands, and we rely on the kernel to truncate the file. But the kernel goes back to
the size that it knows, and a `stat` in between has raised that. With one refused claim the file was always as before if nothing asked for its size, and had the gap in 2 tries of 6 if something did.

**Fix.** Each request has its descriptor's flags. With `O_APPEND`, one that starts beyond the end and follows no write that is under way is refused. That also refuses `RWF_NOAPPEND` there, with `EINVAL`.
To refuse only where a failed piece would have ended would spare that, but a restart forgets such a place, and a piece that is refused for want of memory never notes one.

`RWF_APPEND` leaves no flag, and stands. The node could remember where a failed piece ends, and fail a write that begins there beyond the end. But nothing shows that two requests are of one call,
so that would also fail a later, rightful write to that place, such as a guest's after ENOSPC. To fail only those that already wait would be safe, and would narrow this.

**That was wrong, and `RWF_APPEND` is fixed too.** We do hear of the call's end. An asynchronous write that grows a file holds the inode's lock until all its pieces are back, and after a failure
the kernel sends a truncate through its descriptor. So between a failure and that truncate, a write beyond the end is a piece, unless the failed call was synchronous. `/proc/TID/syscall` shows whether
the new one is. The mark is kept across restarts. One rightful write is still refused, once and with an error: an asynchronous one that skips what a synchronous one has failed to write. No guest is asked.

**Test.** `test_an_asynchronous_append_that_fails_leaves_no_zeros` fails without the fix. It makes 12 tries, since the `stat` cannot be placed.

**Cost.** None.

**Attacks.** None yet.
