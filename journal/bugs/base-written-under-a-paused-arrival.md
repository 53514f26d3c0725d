# A guest that had arrived paused ran on a base that had changed

**Found by.** An independent test of guests. It was the worse half of known issue L215. The read-only socket was a lead from reading, and then shown.

**How it showed.** A peer wrote the backing file, or the image of a read-only socket. After `cont` the guest read the new bytes.

**Cause.** QEMU locks writers out only once it runs, and no ticket comes for a file that is only read.

**Fix.** A base that a header on the volume names gets a reader lease at its open. For any file that is only read, the missing credential also records the last writer's tenure.
After a later one, the lease and all reads are refused. A read-only socket is judged likewise, as a target and as a source that goes on.

**A failed attempt.** With the lease the base lost its mark against deletion, which alone outlasts a fence. It now has both.

**A bug of the fix.** An independent test found that a running guest then lost a file that it shared by `force-share`, at the next write. A QEMU with locks is now judged only at its lease (`tests/guests/test_shared_medium.py`).

**What remains.** A peer can still write the guest's own disk. The guest is then refused, so no data is harmed: known issue D330.
Each writer would have to read the lock record, and a left-over target would then keep a VM from booting. That has not been tried.

**Cost.** A target reads each base's attribute and its overlay's header as it starts. Nobody can commit into a base while a target waits with it.

**Test.** `tests/guests/test_bases_of_arrivals.py`.
