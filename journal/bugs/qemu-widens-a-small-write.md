# QEMU widens a small write, and a tear spoils what it added

Broken: P1, as a guest sees it. Fixed. Found by the review of c8361e0.

**How it showed.** With `cache=none`, a write of one sector reaches the array as a plain write of eight. If that is cut
off with garbage and the host dies before it is repeated, seven sectors that the guest did not write are spoilt.

**Cause.** QEMU probes a file's alignment with direct reads. One of a single byte succeeds here, so it falls back to
4 KiB, and reads, changes and writes whole pages. atsfs cannot tell which part was meant.

**Fix.** QEMU first asks for the alignment by an ioctl of XFS, and the mount and file exports now answer 512. To refuse direct reads of less than a sector would break other programs.

**Test.** `test_qemu_without_a_cache_is_not_led_to_widen_a_write`.

**Cost.** A misaligned guest's writes now go by compare-and-write: see [small-writes.md](../small-writes.md).
