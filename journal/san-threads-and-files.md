# The simulated SAN: threads, locks and files

**Result.** The simulated array has a thread for each connection, shared locks, and a LUN that is striped over files. It serves a
million small writes a second, and pays for the stripes with a third of its rate of flushes. This holds.

**Problem.** Every benchmark runs through `atsfs-san`, so it must be far faster than the 150,000
requests/s that 48 hosts send. Yet the same model must run single-threaded from a seed, and an abort
must be exact: when PREEMPT AND ABORT is answered, no victim may be halfway onto the medium.

**Chosen.** One thread for each connection, which also does the disk I/O. A command's steps share one
array-wide lock; aborts, reservation changes and faults take it exclusively. So an abort never meets a
command in mid-execution, and the model needs no state for that. Sectors are guarded by 1,021 locks of
1 MiB each. The LUN is striped over 16 files for each 128 TiB.

**Tried.** Patches are against ce72f02. Requests/s of 4 KiB from 48 sessions, median and range of three
runs of 2 s, on an otherwise idle virtual machine with 32 cores (AMD EPYC) that also ran the client.

| | writes at depth 32, tmpfs | write + flush at depth 1, real disk |
|---|---|---|
| chosen | 1,034,000 (895,000-1,183,000) | 10,100 (9,700-13,800) |
| one mutex for the array, `san-one-lock.patch` | 90,000 (79,000-93,000) | not run |
| one file, `san-one-file.patch` | 217,000 (193,000-254,000) | **15,300** (12,200-18,300) |

Striping is a real trade. Writers to one file take turns on its inode lock, but one file needs only one
fdatasync for a flush. Benchmarks use `--cache protected`, where the first column is what counts, so we
pay a third of the flush rate for it. A pool of I/O threads behind the network threads was not built: it
adds two hand-overs to each request, and waking a thread costs tens of microseconds here.

**Against tgt 1.0.85** (`bench/san/against_tgt.py`; same machine; median of three runs, taken in turns).
"Default" has the volatile cache and the audit log; "protected" has neither.

| sessions x depth | tgt | default | protected |
|---|---|---|---|
| read 1 x 32 | 28,500 | 121,000 | 123,000 |
| write 1 x 32 | 28,600 | 76,000 | 61,000 |
| read 48 x 32 | 28,400 | 1,638,000 | 1,491,000 |
| write 48 x 32 | 24,300 | 611,000 | 1,166,000 |
| write + flush 1 x 1, real disk | 1,850 | 2,190 | |
| write + flush 48 x 1, real disk | **11,800** | 10,000 | |

One session's writes vary between 54,000 and 76,000 from run to run, so the order of the last two columns
in that row means nothing. A profile of that load puts 91% of the thread's time in system calls, most of
it in TCP. One session is one thread, so do not expect more than this of a single path.

**The volatile cache is an undo log.** A write goes to the file at once, and the cache keeps what it
replaced. The obvious design, a write-back cache, was not built: every read would have to merge it in, and
one host's flush would write out all 48 hosts' data. The undo log costs a read before each write; with
the audit log, that is the gap between the last two columns at 48 sessions. Its price in fidelity is
that killing the process loses nothing, so only `fault power-cut` tests cache loss.

**In-process** an array is built in 0.5 us, and a 4 KiB write or a flush takes 0.5 us (one run, on a busy
machine). The locks stay on there.

**Is the lock tested?** With compare-and-write taking its sector's lock shared,
`test_48_sessions_lose_no_increment` fails.

**Wrong guesses.** We took 8 MiB for a generous transfer limit, and 29/01 for the proper power-on
attention. libiscsi's WriteSame16 test writes 32 MiB whatever the limit says, and `iscsi-ls` gives up on
any attention but 29/00.

## What it can serve

`bench/san/headroom.py` shows what it can serve one host. With `--in-memory`, at 200 us or 1 ms on 32 quiet cores, 16 sessions get
at least 1.2 million reads or 760,000 writes a second, and 9 GiB/s. Each session is one thread, so 500,000 requests a second
take about eight of them, and 5 GiB/s of reads take four or five.
