# Checking a volume that is in use

**Result.** A check of a volume in use follows the hosts' journals, and leaves out the blocks that changed hands while it read. It
writes nothing, and raised no false alarm in 105,533 checks under faults. This holds.

**The problem.** A check of 200 TiB reads for ten seconds or more while 48 hosts allocate and free. A
block that is freed from one file and given to another in that time looks like an overlap, and one that
is allocated between the reading of its region and of its file looks marked free. An alarm that is
sometimes false will be ignored, and the alarm that matters is an overlap.

**Options.** Only the last was built; the others were argued away.

1. *Stop the world*, or take each lease in turn. It disturbs the guests, and a check should write nothing.
2. *Look again until a suspect goes away.* No number of looks is sound: on a small, busy volume a block
   can be freed and reused between every two.
3. *Judge only regions whose record did not change.* Sound, but a host that allocates slowly keeps a
   region changing for hours, and that is just where an allocator's bug would put an overlap.
4. *Follow the journals.* No block changes hands without a record, so a block that no record names during
   the check had one holder throughout, and reads at any moments agree about it.

**Chosen: 4, with 3 as the fallback** when records may have been missed, and two looks with equal versions
for names, where there is no journal. A clean first look ends the check, so the usual cost is one pass.

**Evidence.** `tests/check/check_test.cc` holds the checker up at random under constant creating, trimming,
renaming and deleting. It raises no alarm, and raises some with `check_follows_journals` or
`check_looks_twice` removed. It still finds an overlap in a region that is being filled.

`atsfs-sim seeds --check-in-use` checks all the while under every fault. Seeds 301 to 3,000 made 105,533
checks, 2,560 of them while blocks changed hands. 569 needed a second look at space, and none raised an alarm.

A 200 TiB volume, 99% full, with 207.6 million blocks in 6,000 images, no two neighbours adjacent, on the
simulated SAN over loopback: 12.7 s and 19.8 s in two runs on a busy machine, 185 MB of memory. It reads each
map block whole (6.5 GiB) rather than stop at the file's size, because a stray entry past the end would
show when the file grew.

**Wrong guesses.**

- The fallback first trusted an unchanged region record. But a host skips the write when an allocation and
  a free cancel out, so the regions of a host whose records were missed are left out as well.
- The first test of `check_looks_twice` could not fail. It let the checker run for a fixed millisecond at a
  time, and with that the test saw no alarm even without the guard. The time is now random.
- Two looks were compared by the *sum* of the versions behind a finding. Versions only rise, so that is
  sound for fixed records, but a name leads to a different file after each rename over it. An hour's run on
  real processes raised one such alarm. The run's record cannot prove that this was its cause; a test
  shows that it can be.
- A review then found two more. Different complaints about one file could have equal evidence, and so
  confirm each other. And asking for an unchanged bucket hid every wrong name in a busy directory: an
  unchanged file is proof enough, because the buckets are read between the two readings of it.
