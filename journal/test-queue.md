# One queue for all tests

**Problem.** `./dev test` took 33 to 65 minutes on 32 cores. Three stages ran in turn, with four, ten and one worker, and each file was one piece of work.
No run kept its timings, so nobody knew which pieces were long.

## What the tests cost

We measured this once, with the tests of c9a541fd, on 16 cores of a machine whose load was between 80 and 135. Times by the clock are therefore too long.

| Work | Tests | Seconds | CPU seconds |
|---|---:|---:|---:|
| Daemons and guests | 2,750 | 13,300 | 9,000 |
| Jobs with an emulated host | 260 | 3,000 | 2,300 |
| Simulation, models and fuzzers | 930 | 6,600 | 2,900 |
| Unit tests, in three builds | 123 | 1,900 | 1,400 |
| Tests that run alone | 15 | 420 | 540 |

The table includes estimates for a few hundred tests that were added meanwhile. The guide took 826 s. The lint takes a further 1,200 CPU seconds.

## Options

| Option | Verdict |
|---|---|
| More workers for xdist | Not built. It knows nothing of weights, so a history that uses three cores counts the same as a test that sleeps. |
| A process for each test | Not built. At about half a second to start pytest, 4,000 tests would cost 2,000 CPU seconds more. Jobs of 30 s make about 740 processes. |
| Computing at idle priority, on the daemons' cores | Not built. Each daemon has a session of its own, and the kernel shares cores out by session, so `nice` does not rank a test below them. A starved fuzzer would also meet its time limit. |
| Pinning each job to cores of its own | Not built. A daemon on fewer than twelve cores starts fewer workers, and the test would silently test less. |
| Pinning each emulator to one core | Not built. QEMU's network runs on another thread than its processor. |
| Two sets of cores, which jobs book | **Chosen.** Only the emulator moves to the reserved set, so a native daemon in the same test keeps its workers. |
| Running the tests marked `alone` while the guide ends | Not built. Several stall the kernel on purpose, and the guide has deadlines. They cost up to seven minutes at the end of each run. |

Played through with those costs, the schedule takes 23 minutes on 32 cores, 53 on 16, and 4.6 hours on two. That is a calculation from inflated times, and not a measurement.

## What went wrong

- The first version kept together all tests with any fixture wider than a function. `tmp_path` needs such a fixture, so most files stayed whole, and the models were one job of 1,900 s.
  Playing the schedule through showed it. The run above was made with that version.
- Nine tests failed in that run. Eight ran programs that a damaged compiler cache had spoiled, and one found a stale name in a document.
  A header that is edited during a compilation can spoil the cache, so `./dev` now uses ccache's depend mode.
- The first `tests/costs.tsv` came from that run. Work that only computes had waited for cores, so its seconds were cut down to its CPU seconds. The lint's seconds were an estimate.

## Tests that fail at random

| Cause | What was done |
|---|---|
| A limit of real time round emulated or sanitized work | Such work has the reserved cores, which are never overbooked. |
| Several emulated processors, each on a thread | One test guest still had two. They now share a thread. |
| An array that restarts finds its port taken by another lab | This was found by reading, and gets likelier with more labs at once. `free_port` now keeps each port bound. |
| The release that follows `close()`; a random run that must reach an event | The known cases had been mended. The run above showed no other, so nothing was changed. |
| A child inherits a file on a stalled mount | The two known cases had been mended. We timed 1,793 starts of a program, by 265 tests that had a file open on a mount, and the slowest took 0.05 s. |
| `test_verified_io_sees_no_restart[core]` once got EIO | **Not found.** It passed 48 more runs at a load of 130. The limit of 16 inheritances is not the cause, since the test restarts 15 times. |

We did not move all starts of programs into a helper process. A child's close publishes the file's changes, and [tests rely on that](bugs/test-waits-for-its-own-child.md) before they set a stall,
so the helper would change what those 265 tests do. The runner instead kills a job that outlasts its limit, so such a hang fails the run and no longer stops it.

## The first whole run

On 32 cores, 0d9193a2's 4,298 tests took 1,532 s without the builds, which misses 20 minutes. The guide took 1,044 s, the last unit test ended at 1,188 s, and the tests that run alone took the rest.
The costs are now that run's. Two tests failed:

- One showed [a real race](bugs/source-was-not-heard-yet.md), which only a quick machine reaches.
- The benchmark's `storm-busy` shed requests. It offers half of the rate that it has just reached, and the queue's first minutes are its busiest. It now runs alone, with the same checks.

## The guide runs alone

Its hosts now also run `atsfs vm watch` and publish pages of status. Beside the other tests and a second copy of itself it took 1,636 s, where it is allowed 1,500,
on a machine on which the simulation took 1.4 times its recorded time. So it now runs alone, which makes a whole run some twenty minutes longer, and the package
compiles the hook's modules. Neither gain has been measured. Its three runs of `atsfs check` through an emulated daemon take about 100 s each, and are the next thing to shorten.

## The schedule

`tools/runner/` cuts each file into *jobs* of about 30 s, each a process of its own. Tests that share a fixture of their module stay in one job.
All jobs wait in one queue, the longest first. A job starts when the cores and the memory that `tests/costs.tsv` records for it are free.
A test with no record is taken to be like the other cases of its function, or else like the rest of its file.

| Work | Runs on | Books |
|---|---|---|
| Daemons and guests | the *common* cores | 1.5 times the cores that it uses on average, and at least 0.75 |
| Emulated hosts, whose command begins with `on_emulator_cores()` | the *reserved* cores | the same, and at least 1.5 |
| Unit tests, and tests marked `compute` | the reserved cores, and the common ones once no daemons wait for those | the cores that it uses |
| Tests marked `alone` | all cores, after all other tests | the whole machine |

The cores are divided in proportion to the work. At least twelve are common, because a daemon with fewer would start fewer workers.
A machine with fewer than 16 cores has only common ones.
