# A user who crowded a file got a third of the core

**Found by** `test_a_user_who_crowds_a_file_gets_a_bounded_share`, which failed once on a busy machine with a share of 34%. Three more runs there gave 28% to 31%.

**Cause.** A lock call books time for each entry of the file's table. That was fitted to a quiet machine.

**Fix.** It books 3 us, and not 2. The share was then 19%, in one run.

**Cost.** An unprivileged user's lock calls on a file with over 64 locks can wait half as long again.
