# A migration's old source read its target's blocks

Broken: P4 and P6. Fixed. Found by our own test, which failed in 4 of 32 runs.

**How it showed.** A guest with no locks was migrated, its target wrote, and the source was continued. Its writes were
refused. But if it read first, it got the target's blocks, and its console said WRONG DATA.

**Cause.** Only changes asked whether a handle was superseded. A read with no lease went through a view, which shows what
the latest writer wrote. That is right for `cp`, and wrong for a guest, whose memory says what is on its disk.

**Fix.** A guest's descriptor that is open for writing reads only while it could go on writing. A read through a view is
judged by the rule that judges a lease, once the view has been found true. The holder of the writer lease counts as
having written, since a view's root page can lag. A worker gets no shortcut for such a handle.

**Test.** `tests/filesystem/test_stale_reads.py`. Without the guard `guest_reads_only_its_own_disk` the source reads the
target's pattern. `test_source_never_writes_again_though_the_targets_host_is_killed` now also forbids WRONG DATA; with qcow2
it asks that `cont` be refused, since QEMU reads the header first.

**Cost.** No command more. A saved token has one more field.

**Attacks.** In 80 migrations the source read on three threads across its target's first write: on the mount and an export, having
written or not, 16 with a restart of its daemon. It never saw the target's block. A daemon from before this fix goes on serving its host until that
is emptied, since the saved state has changed, and keeps the bug. The source still reads on if its QEMU is renamed by `-name process=`, and so is not known for a guest: a known issue.
