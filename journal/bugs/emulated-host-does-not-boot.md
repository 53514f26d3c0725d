# One of the guide's hosts did not boot

A fault of the emulator. Mended. Found by CI on c1c193b, and seen once before 798fa8f.

**How it showed.** `test_an_operator_follows_the_guide` waited 400 s for a host whose console stayed empty, before atsfs was installed.

**Cause.** The hosts had three emulated processors, each on a thread of its own. We booted that very machine 1,018 times, with no atsfs, as far as systemd's first line, and 10 boots failed:

| Boots | What happened |
|---|---|
| 3 | The console stayed empty, as in CI. The kernel's log, read from memory, shows that a second processor's timer had stopped after a few ticks, so RCU waited for ever |
| 5 | QEMU ended at an assertion in `iotlb_to_section` |
| 2 | The kernel crashed at an `int3`, as it patched its own code |

The test boots a host five times. We did not trace the three in QEMU's source.

**Fix.** One processor, as every other emulated host of the tests has. No limit, step or assertion has changed.

**Test.** With one processor, none of 744 such boots failed.

**Cost.** The guide's daemons no longer run on two processors at once; those of the other tests do. Beside other work the story took 740 of its 1,500 s.

**Attacks.** Read by someone else, and not run. The test is as strict: the same steps, checks and limits. A daemon takes one worker for each four
processors, so by default it had none with three either. The hosts are slower, which leaves the time limit less room on a busy machine.
