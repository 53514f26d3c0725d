# A test's first `virsh define` hung

Seen once, in 24 runs of a test side by side. **The cause is not known.**

**How it showed.** libvirt did not answer in 300 s. The hook does not run at a `define`, and the daemon logged nothing.

**A guess.** At its first `define`, libvirt starts a QEMU to probe it. Each of the tests' hosts did that anew.

**What was done.** The tests now hand libvirt what an earlier one has learned, as a real host's cache does. No check changed.

**Cost.** None.
