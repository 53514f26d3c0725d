# With timed fencing, a write that waited for the iSCSI window was sent after the takeover

An independent test of the initiator found it. A busy target closed its window of commands to one host. When it opened again, that host's write replaced what a peer had fsynced.

**Cause.** Whether the heartbeat was overdue was last asked before the write went to its session, where it could wait for any time.

**Fix.** A change carries its host's deadline. Before each system call that sends, the session ends if any part of an overdue change would leave. That covers data that the target asks for late, too.

**What it missed.** An independent test of the fix narrowed the wire. The writes had gone to the socket in time, and its kernel sent them after the takeover. So a timer now ends the session
if the target has not acknowledged an overdue change, and such a socket is emptied when its process dies.

**Cost.** A new login in those cases. With reservations, one more load for each such call.

**Test.** `tests/storage/test_closed_window.py` and `tests/storage/test_slow_wire.py`.
