# The tests that changed with logins, digests, slow zeroing and names across a reboot

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

| Test | Verdict |
|---|---|
| The mutation `slow_login_is_no_failure` | Accepted. Its first seed no longer goes red without the guard. Seeds 2 and 8 do, 15 of the first 100, and all for the right reason. With the guard, `test_scenario` now wants ten seeds green and not three; 200 are. |
| `test_a_bit_that_is_flipped_on_the_way_is_not_returned` | The old one was wrong: it could not pass with a right answer, since its array allowed no digest and every retry was spoilt, and it took any error for a pass. The new one wants the right bytes and a flip. It tests less in one way: nothing now shows the wrong answer from a target that allows no digests, which is still given, and has gone from the known issues to an assumption. `--allow-digests` is off by default, so no other test changes. |
| `test_a_first_write_outwaits_a_stall_of_zeroing`, now a scenario | As strict on the stall, and stricter in wanting every write to succeed and its data back. The old one was not wrong, only slow, and no test on real processes is left. Neither has the storm of first writes, [which hangs](../bugs/slow-zeroing-fails-writes.md). |
| `a_port_that_answers_no_login_after_a_power_cut_is_soon_given_up` | **Not accepted.** It is new, but its bound went from two resets to three after seed 23 failed, and three is no bound either: of 260 seeds, 117 and 217 have four, among six hosts. The cause is the system's: hosts blame a lagging login at ticks that are up to a second apart, and the board waits 0.4 s. The board should wait for that tick, and the bound go back. Twelve real hosts had one reset, in both of two runs. |
| The other new scenarios of `resets.cc` | The standby port is green in 200 seeds, and the retries at a dead port in 100. The long queue after a power cut allows three resets where a power cut with a short queue is allowed none; the known issues say so. A run of 30 of its seeds did not end in the time allowed, so that bound is not checked. |
| The five other tests of `test_bad_days.py`, the two of a reboot, and `test_a_dead_port_is_given_up_between_the_resets_of_others_in_every_seed` | They were expected to fail, and keep their steps, limits and seeds. The reboot only removes the lock, so no test would miss the sync of the bindings. |

## The new tests, without their fixes

The six of `test_bad_days.py` and the two of a reboot pass, and fail with the program from before these fixes. Each of the six new mutations is red for its
promise. `DamagedTakeover.NorOneWhoseRootHasAStaleCopyAndASpoiltOne` passes, and was not run without its fix.

## Promises

P7 now says that a write waits for zeroing without limit, and its 75 s run from the last zeroing. That is a longer wait in place of an error. A destroyed lease
beside one destroyed copy of its root page now keeps a host from being taken over (P5), which the known issues say. The changelog's "a command that one port
refuses is sent on another" holds [only among ports of one rank](../bugs/refusing-port-keeps-a-command.md).
