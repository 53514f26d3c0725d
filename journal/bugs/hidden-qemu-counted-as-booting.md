# A QEMU that the daemon could not see counted as booting

**Found by.** Reading. It was known issue L312.

**How it showed.** With the daemon in a PID namespace of its own, a stale save was restored and wrote, with locks or without.

**Cause.** The kernel gives all such callers the id 0, so the daemon could read no command line, and granted.

**Fix.** Nothing tells such a caller from a QEMU without locks. So it cannot open a file of a sector or more to read and write, except once for each `--unchecked`.
On a socket, a QEMU whose command line cannot be read needs a ticket, and each hidden one is a new guest.

**Cost.** Other hidden programs are refused that open too. They can still open a file to read, or to write. So a hidden `qemu-img convert` to a new qcow2 file fails, since it opens what it has just made.

**Test.** `tests/guests/test_hidden_guests.py`.
