# A command never left a port that refused it

Broken: P8. Fixed. Found by the review of c8361e0.

**How it showed.** One of two ports answered BUSY, or ABORTED COMMAND. A busy guest's large write waited for as long as that lasted, or got EIO.

**Cause.** Each retry of a worker's command was pinned to that worker's session.

**Fix.** Only the first attempt is. A retry, the core's too, takes another path if one is as good.

**Test.** `test_a_workers_command_leaves_a_port_that_refuses_it` hangs without it.

**Cost.** Retries run on the core.

**Attacks.** With two optimised ports, neither BUSY nor ABORTED COMMAND on one delays the guest. If the good port is active but not optimised, the command
never goes there, since rank comes first: the guest waits for as long as BUSY lasts, or gets EIO after 12 s, as before the fix.

**Since then.** After twelve attempts, some 0.3 s, a retry takes a path of any rank. Each command pays that for as long as the preferred port refuses.
`test_a_command_leaves_the_preferred_port_if_that_refuses_it` shows it.
