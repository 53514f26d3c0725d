# A group's member was refused what the mode allows

Broken: owners and modes are enforced. Fixed for groups, and open for capabilities. Found by the tester of the fixes to sizes and
rights.

**How it showed.** With the daemon in a PID namespace of its own, a QEMU in the group kvm could not open an image of that group.
`access` failed likewise in a program that is set-user-id to root.

**Cause.** [The daemon's judging](stale-owners-and-modes.md) took groups that it could not find out for none.

**Fix.** They are now unknown. The daemon refuses such a caller what no group could allow, and leaves the rest to the kernel. It
does not do the same for capabilities, which would allow anything.

**Test.** In `tests/filesystem/test_rights.py`, `test_the_groups_of_a_hidden_caller_count` and
`test_the_groups_count_when_a_program_of_roots_asks_for_its_real_user` are refused without the fix.

**Cost.** For such a caller only the kernel judges membership of a file's group, by what may be an old mode or group. That is a
known issue.

**Attacks.** The group counted with the daemon in a PID namespace, in `access` and through overlayfs. A hidden caller's open,
truncate, `utime` and `chown` were judged rightly under 12 pairs of mode and group. A race with a `chmod` was not tried.
