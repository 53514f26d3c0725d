# A slow reset through the kernel was sent for ever

P5 was broken. Fixed. Found by the review of c8361e0.

**How it showed.** With resets of 8 s and no verdict, a takeover never ended, and the LUN was reset every 5 s.

**Cause.** The kernel sends nothing else through an adapter while it carries a reset. So that path was dropped as
silent, its reset was forgotten, and the next went by another path.

**Fix.** A kernel path that carries our reset is given no command. No path is dropped as silent meanwhile, since others
may share its adapter; silent ones are only avoided. The kernel gives a reset up by itself.

**Test.** `KernelPath.ASlowResetIsSentOnceAndHoldsUpNoOtherAdapter`, with its guard off, and
`test_a_takeover_ends_although_resets_are_slow`, whose takeover never ends without the fix.

**Cost.** A path that really falls silent during a reset, or is chosen for one just then, keeps its commands for up to
30 s and not 5. If the port that carries a takeover's reset falls silent, the takeover takes 35 s instead of 9 s.
A reset that takes longer than the kernel allows still fails.

**Attacks.** The port that carried a takeover's reset fell silent just then, with and without answers to pings. No write
took a second or failed. But the takeover waited for the kernel, and took 35 s where it had taken 9.
