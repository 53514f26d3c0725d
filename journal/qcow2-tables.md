# A torn rewrite of a qcow2 table

**Result.** atsfs follows an image's header to its tables. A write to one is compared with the old bytes, and only the sectors that differ are sent, each by
compare-and-write. A guest that allocates a cluster and flushes, over and over, takes a quarter longer. Overwrites and raw guests send what they did.

**The problem.** QEMU rewrites all 64 KiB of a table to add one entry. An array may leave garbage in every 4 KiB of a write that is cut off, and if the host dies then nobody
sends it again. 100 of 100 flushed writes were lost so. This was first [thought incurable](reviews/refuting-the-incurable.md), because such a write looks like a raw guest's.

| Option | Verdict |
|---|---|
| Compare every write of a file that begins with qcow2's magic | Not built. An overwrite of 4 KiB would take nine commands. |
| Tell a table by what its bytes look like | Not built. A block of refcounts can be any bytes. |
| Learn from QEMU's own reads of the header | Not built. A restart or a resume has not seen them. |
| Write a copy of the table first, and mend it at the takeover | Not built. It would be quicker when most sectors differ, but needs a new format and a rule against replaying over newer data. |
| Keep a copy of each L1 table, and count references | Dropped before it ran. QEMU frees a table only beside a write of the header or of many entries, and reading everything again is simpler. |
| A sorted list of tables, read at a tenure's first change | Chosen. |

**How the list stays true.** The first change of a tenure reads sector 0, beside its `touch` record, so a raw guest pays one command for each lease and no round trip. If that is a qcow2 header,
the L1 table, the table of refcounts and the L1 tables of internal snapshots follow. A write of an L1 table that adds exactly one table is noted. Any other such write, a write of the header, a truncate
and a rollback make the list stale, and the next write reads it again. A migration, a restart and a resume each begin with no list, so nothing is saved and nothing is written to the LUN.

Snapshots' tables were nearly left out, as never rewritten. But deleting one snapshot rewrites the tables that it shared with another.

**Workers** read the list with no lock. It changes only under an exclusive range lock, which recalls them. They leave tables to the core, and also a write that puts the magic at offset 0.

**Limits on compare-and-writes.** They go through the [window](small-writes.md) that parts of pages use, so heartbeats wait behind no more than before. The table is locked exclusively, so this host reads none of it
meanwhile, which SCST's deadlock would need. A peer that reads the image can, as it can for part of a page.

**Bad sectors.** While the header or an L1 table cannot be read, every write is compared. At first that [ended after 10 s](bugs/tables-were-torn-when-unknown.md).
A page of a table that cannot be read is written plainly: it has nothing to lose, and only that can heal it.

**A forged header** changes no byte that lands. The daemon reads at most 256 MiB for it, in pieces, and keeps at most a million tables. Beyond that it compares every write of that file.

**Cost.** `qemu-img` with `cache=none`, through the mount, on an array that answers in 1 ms, at a load of about 50. These are seconds in three alternating runs.

| | Before | After |
|---|---|---|
| 300 first writes to a cluster, each flushed | 3.16, 3.22, 2.99 | 3.95, 4.07, 3.68 |
| 300 overwrites, each flushed | 0.88, 0.90, 0.84 | 0.89, 1.04, 0.84 |
| 2,048 first writes of 64 KiB, 32 at a time, a flush after every 256 | 5.26, 5.09, 5.20 | 5.39, 5.82, 4.78 |
| 20,000 overwrites, 32 at a time | 0.98, 1.51, 1.33 | 1.03, 1.23, 1.13 |
| Creating 8 GiB with `preallocation=metadata` | 0.47, 0.57, 0.51 | 0.69, 0.78, 0.69 |
| An internal snapshot of that | 0.21, 0.24, 0.27 | 0.33, 0.42, 0.33 |

The counts are surer. A table takes a read and one comparison in place of a write, and a flush writes two tables. The last two rows change every sector, which is 128 comparisons for each 512 MiB of disk.

**Tests.** `tests/filesystem/test_qcow2_tables.py` tears a table under a real QEMU and kills the host; the old daemon fails it. `tests/simulation/scenarios/qcow2_tables.cc` counts what reaches each
kind of table, on workers, after a move and under snapshots.

Of other formats with tables, only Parallels is followed. We traced one allocation and flush by QEMU 7.2 in each, with `cache=none` on the mount. VMDK, VHD, VDI, QED and qcow change
their tables by 512 bytes, which go by compare-and-write already. VHDX rewrites 4 KiB, after it has flushed a copy to its own log. Only Parallels rewrites a whole page with no such copy.
