# The guide's job backed up a disk that its VM had left

**Found by.** An independent trial of an operator's work.

**Cause.** The job and both restores named the file. After `virsh blockcopy --pivot` the job succeeded on the old one. The guide also sized a clone with `truncate`, which cuts off that of a larger template.

**Fix.** All three ask libvirt for the disk. A new file lacks the job's snapshot, so the job fails until it has a new base. The guide uses `atsfs resize`, which never shrinks.

**Test.** `test_no_night_and_no_rollback_is_of_a_file_that_the_vm_has_left`.
