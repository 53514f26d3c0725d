# A socket's guest that stopped while its host was fenced could never migrate

**Found by.** A reading of the exports. It was known issue D44.

**Cause.** A fenced export cannot flush, so it left the rings marked as running, and every target refuses those.

**Fix.** The rings get the guest's next ticket. Nobody honours it until a resume has flushed and put it in the lease. A guest that goes on draws yet another.

**Failed attempts.** The resume cannot mark the rings, since after a reset they are the guest's free memory.
And with an ordinary ticket, `--unchecked` admitted a guest that was never resumed. So this one has 24 fixed bits, and is always checked.

**Test.** `tests/guests/test_stopped_socket_guests.py`.

**Cost.** None is known, and none was measured.
