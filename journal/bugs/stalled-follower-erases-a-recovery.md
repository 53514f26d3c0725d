# A hook that had been held up erased a recovery's records

Found by an independent test of clients.

**How it showed.** A daemon died just after a VM's start, and came back after that VM had been recovered elsewhere. Its host then booted its old definition, on an overlay's base.

**Cause.** The hook had seen that its guest held the disk, and then removed by name whatever said otherwise. Those calls waited through the takeover, and removed the note that the VM had moved.

**Fix.** It finds each such file first, and only then asks the daemon whether the guest still holds the disk.

That left a gap between the answer and the unlink. A rename that could be undone closed it at first. Now [the fence guards each change](../fenced-vm-records.md).

**Cost.** Two questions to the daemon for each file that is removed.

**Test.** `tests/guests/test_stalled_follower.py` and `tests/filesystem/test_fenced_vm_records.py`.
