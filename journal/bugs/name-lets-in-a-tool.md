# A name let a tool take a running guest's disk

Lost data (P4). **Fixed.** Found by the review of c8361e0.

**How it showed.** After `handoff --name-only`, `truncate -s 0` on the named host emptied the disk of a guest with no locks, and `dd` overwrote it.

**Cause.** Any fresh descriptor on the named host could ask the source to let go.

**Fix.** Only a system emulator that was started with `-incoming` may ask, as [its executable and command line](renamed-source.md) show.

**Test.** `test_a_name_does_not_let_truncate_empty_a_running_guests_disk`, and `a_name_lets_in_no_program_but_an_incoming_guest`. Without the fix the tool's change succeeds.

**Cost.** No migration without locks for an emulator under another name, for a disk that `qemu-storage-daemon` serves, or where the daemon cannot see the target's process.

**Attacks.** Targets with `-drive` and `-blockdev` still use their names, also after a cancelled attempt and restarts. The
test fails on the programs of 798fa8f. No other tool was tried.
