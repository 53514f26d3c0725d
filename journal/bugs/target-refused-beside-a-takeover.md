# A target was refused, or stayed paused, when its source was taken over

**Found by.** The campaign of migrations. These were known issue D39, and half of D43.

**Causes.** A target's lock waited only a few seconds for the takeover, and QEMU asks once. And a ticket outlasts its holder only if the target's host has heard that one, which takes a heartbeat after a mount.

**Fix.** The lock of a target with a ticket waits for a silent source's takeover, as a write without locks does. A target's open waits up to 4 s to hear its source, as on a socket.
The one paused arrival under libvirt left no log, so that this was its cause is likely, and not proved.

**Test.** `tests/guests/test_doubtful_arrivals.py`.

**A bug of the fix.** Each restart of the daemon began the open's wait for a heartbeat anew. In `test_a_migrating_guest_outlives_its_daemons` one open so outlasted sixteen daemons, and failed. An inherited open no longer waits.

**Cost.** Those waits.
