# A host with `--no-mending` left no copy of a handoff (W350)

**Found by.** A reading of [an earlier fix](an-uncopied-handoff-was-forgotten.md).

**How it showed.** The host died, the lease was destroyed, and a third host got the image.

**Cause.** Copies were left to a host's mender. Nothing is mended while such a host is mounted, but its peers mend once it has gone.

**Fix.** It reads the lease and copies that, and the handoff fails if it cannot.

**Cost.** Two reads and a compare-and-write for such a host's handoff, which fails beside damaged attributes.

**Test.** `a_handoff_by_a_host_that_does_not_mend_outlasts_that_host_and_the_lease`.
