# A command let in the writes of a fenced host or a fenced `evict`

P3 was broken. Fixed. Found by the review of c8361e0.

**How it showed.** On an array that admits by name, `atsfs status` registered under the name of a program that had been
taken over, and that program's delayed writes landed on fsynced data. Also, any user could block all commands by binding
the abstract sockets that stood for their ISIDs.

**Cause.** A command shared a name, `NAME` or `NAME:observer`, and took an ISID of its own. Its login ended nothing.

**Fix.** `NameLock`: one process at a time has a given name on a LUN, by a file that only root can open. The file keeps
each writer's ISID, and the next holder logs in with that. A command that only reads asks the daemon if the name is
taken. A daemon's first ISID still follows from its host name: LIO would shut out another after an upgrade. So a command
cannot work it out after a reboot, and a joiner's test of its commands' name stays.

**Test.** `test_a_command_under_a_fenced_hosts_name_lets_no_write_in` sees the writes land without the fix, and
`test_commands_of_one_name_register_one_at_a_time` sees the second command run. `test_nor_does_it_after_a_reboot` failed until
the following was added. The bindings are kept under `/var/lib`, and synced before the session writes, so they outlast a reboot. That costs a sync of the local disk at each name's first login.
An attack found that a local disk which has gone read-only then fails every restart, and so the guests, although `atsfs restart --check` passes. A full one did no harm.

**Cost.** With `--initiator-name`: root; one more login at each join and command; commands wait for each other or read
through the daemon; and where only `NAME` is admitted, commands that write are refused beside a daemon. The control
socket has three new commands.

**Attacks.** The three first cases are gone. One new fault was found: with only `NAME` admitted, `check` and `ls` of a
copy with the same serial number read the mounted original through its daemon, and called a damaged copy consistent.
That is [mended](check-answers-for-another-lun.md).

**Since then.** A binding that is in the file already is not written again, so a restart outlasts a local disk that has gone read-only
(`test_a_restart_needs_no_write_to_the_local_disk`). It is still synced, so a local disk that hangs holds up a restart.
