# A fenced source aborts if it also loses its target

Open, as known issue D342. A directed test found it, written when the campaign stopped resuming guests by hand.

**How it showed.** The target was destroyed in the switchover, and the source's host was fenced. QEMU 7.2 aborted in `bdrv_co_write_req_prepare`, in about half of the runs.

**Cause.** QEMU reopens its disk to take it back, and gets `EIO`, since it has not been resumed. It runs the guest all the same, whose first write meets an inactive disk.

**Fix.** None has been tried. That open could wait for the resume.

**Cost.** None.

**Test.** `test_a_source_that_is_fenced_as_it_loses_its_target_goes_on` is expected to fail.
