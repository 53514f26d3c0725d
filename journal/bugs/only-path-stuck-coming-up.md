# One stuck command kept a host's only path down for 9 s (D112)

A path that was coming up got 9 s, whatever the grace. With a shorter grace, one command that the array never answered there cost the host.

Seed 98100074 had been put down to its test: `arm_for_takeover()` means to stick no command that a heartbeat waits for, and it had stuck a read of a path that was
coming up after a reset. That reading was right, but the host can survive that command, so we left the test alone and made the seed a regression seed.

With a grace of 12 s or less, such a path now logs in again after a third of the grace, and 2 s at least. It does so once in an outage, if no other path works and the array answers its probe.
A shorter limit for every login was not tried, since after a power cut they all queue. A grace of 3 s or less can still end first.

The test is `a_command_that_brings_the_only_path_up_may_be_stuck`.
