# A read into a locked page stopped the heartbeat

Broken: P12. Fixed. Found by the review of c8361e0.

**How it showed.** A user made an asynchronous read into a page that a FUSE mount of their own kept locked. The host was taken
over.

**Cause.** The kernel locks the caller's pages inside our answer, even one that is an error, and inside the last close of the
device.

**Fix.** Every answer to a read, refusals included, is sent by [a pool's thread](kept-answering-threads.md), of which a user can take eight. A worker would not do, for
its other guests would wait for ever. A file export's device is closed in the background. Answers that wait keep their buffers:
that is [a known issue](stuck-answer.md). Without `FUSE_ASYNC_DIO` the caller would lock
its own pages, but each guest would have one request at a time.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_read_into_a_locked_page_does_not_stop_the_heartbeat` and
`test_a_read_into_a_locked_page_holds_up_no_other_user` find the core or a worker stuck without the fix.

**Cost.** Two more wake-ups for each read through FUSE. On a machine with four times as much to run as it has
cores, 4 KiB reads at depth 32 fell from 31,000 a second to 14,000. Single reads and those of 1 MiB were within the noise.

**Attacks.** 128 honest users, with two reads a second each, kept all 1,024 threads, and every further user's read waited for as
long as they went on. One stuck answer kept the old daemon's lock through a restart, and many behind it stopped another user's
write. 279 restarts under checked reads showed nothing, and nor did the sanitizers.
