# Hosts never got back into an array whose logins queue

Broken: P8. Fixed. Found by the review of c8361e0.

**How it showed.** After a power cut of an array that serves logins in turn, no host of 48 had a session in the end. And when one port died under 12 hosts, with
0.5 s for a login, writes were not back after 100 s.

**Cause.** A login was given up after 5 s, kept its place in the queue, and was followed by another. Retries at a dead port took places too. And hosts came to
the reset board half a second apart, so the first reset before the second had asked, and each reset sent all to the back of the queue.

**Fix.** A path's patience grows from 5 s to 20 and 60 until a login succeeds. A login that lags 5 s behind a working session still counts as a failure, but is
not given up. A failed path whose login was slow to fail rests for eight times as long, 20 s at most, unless an outage excuses it. The board waits for company a
login's time longer, 1 s at most.

**Test.** `test_a_host_gets_back_into_an_array_whose_logins_are_slow_after_a_power_cut` and
`test_retries_at_a_dead_port_do_not_keep_a_dozen_hosts_from_writing`, which were expected to fail. The scenarios
`all_hosts_get_back_in_after_a_power_cut_however_long_the_queue`, `a_port_that_answers_no_login_after_a_power_cut_is_soon_given_up` and
`retries_at_a_dead_port_leave_room_in_the_queue_of_logins` go red without each of the four guards. The longer wait for company makes the reset of
`slow_login_is_no_failure` moot in that scenario's first seed, so its mutation now has ten seeds, all of which must be green with the guard.

**Cost.** A login that the array forgets twice is tried again after 20 s, and then 60, not 5. A port that hung is used again up to 20 s later. With no verdict,
a queue of 18 s after a power cut still costs about two resets and 46 s, in the simulation.

**Attacks.** Both first cases pass on real processes: writes are back within 20 s of the power cut, and 30 s of the port's death. But a way that swallows logins
for 90 s now gets its host taken over, since the login of the 85th second is waited for until the 145th; before, the guest went on 2 s after the repair. And
when a port that had swallowed logins was mended 10 s before the other died, all I/O stopped for 45 s, where it had not stopped at all.

**Since then.** A wait of 60 s is followed by one of 20, so a login is fresh at 105 s, and an outage cuts short the long login of a failed path. The scenarios
`logins_that_are_swallowed_for_90_s_cost_only_time` and `a_port_that_swallowed_logins_is_used_as_soon_as_the_other_dies` show those.
Logins that are swallowed for longer [were cured later](a-login-outlasted-the-stale-window.md).
A lagging login makes the board wait a second longer, and the bound of two resets is back.
