# `info` named a VM that had left the disk

**Found by.** An independent trial of an operator's work.

**Cause.** The hook labelled each disk, and never took a label away.

**Fix.** It does so when a running domain no longer uses the file, even as a base. No hook sees a change to a domain that is shut off, so for an idle file `info` says "when it last ran".

**Test.** `tests/guests/test_moved_disks.py`.
