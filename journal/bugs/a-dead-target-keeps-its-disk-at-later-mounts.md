# A target that died with its host keeps its disk at later mounts (D380)

Broken: that a file which nobody uses can be deleted. Open. Found by an independent check of the promises.

**How it showed.** An `rm -rf` left one image. A host had died with a QEMU that was waiting for a migration, and had come back. After that host's
next unmount and mount, deleting the image gave `EBUSY` for 30 heartbeats, and the log blamed a waiting guest. No data is lost.

**Cause, by reading.** Nobody removes the dead life's mark from the lock record. `whereabouts_of` in `src/lease/lasting_holds.cc` takes any life of that name
with fewer than 30 heartbeats for a return. So the mark counts again, although a life in between has had its time.

**Not fixed.** No attempt was made.

**Test.** `test_a_target_that_died_with_its_host_does_not_keep_its_disk_at_a_later_mount` is expected to fail.
