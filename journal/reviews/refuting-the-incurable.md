# Attempts to refute what no host can cure

A model that wrote none of the code attacked each proof for [the array](../incurable-on-the-array.md), for [files](../what-no-host-can-cure.md)
and for [appends](../bugs/append-by-an-impostor.md), at 13190c2b. The verdicts are model-labelled, and the numbers are those of the known issues.

**Of 19 proofs, five fall, three fall in part, and eleven stand.** No cure below had been built into atsfs then. Only those that say *tried* were run;
the rest is argument, and what it says of Linux, QEMU and SCSI is recalled.

## Those that fall

**L24, a torn qcow2 table.** This one loses flushed data. The proof says that only an earlier, durable copy can help. But atsfs already assumes that a
compare-and-write neither tears nor harms its neighbours, and [sends parts of pages that way](../bugs/torn-small-write.md). So a table can be compared with its old
bytes, and each sector that differs be sent by compare-and-write. Entries are independent, so a cut between sectors is harmless. That costs a read and, as a rule,
one compare-and-write for each table that QEMU writes back, and nothing for an overwrite of data. It takes the header, the L1 table and the table of refcounts to know
which writes are of tables. A raw guest that forges those only slows itself, since the bytes that land are the same either way.

**W4, a change that got `ENOSPC` lands after a crash.** The proof weighs success, a wait and `ENOSPC`, and leaves out `EIO`, which atsfs already gives for a change whose outcome
cannot be known. It is the true answer when a copy of the record may have landed and nothing has undone it. The proof keeps `ENOSPC` so that QEMU pauses, but a guest
writes at fixed offsets and loses nothing if a refused write lands. So guests can keep `ENOSPC`, and an append or a truncate get `EIO` in just that case. It costs no command.

**W14, an asynchronous read at the old end.** The kernel sends nothing to FUSE, but it does first ask a fanotify listener that has marked the file for `FAN_ACCESS_PERM`.
The listener calls `fstat`, and then lets the read go. While it is stopped the reader waits, and the writer never does. *Tried* on Linux 7.3, with the listener in a script:
the daemon, its keeper and the listener were stopped while a peer appended. Unmarked, the read returned 0, three times of three. Marked, it waited and then
returned the new 4,096 bytes, three times of three. It costs a round trip to the listener for each read of a marked file, which was not timed, and it needs root. Only a file
with no lease here needs the mark. Not tried: a mark that is added after the open, which newer kernels may ignore.

**W12, `ftruncate` gives `EINTR`.** The two requests are equal, but their callers are not. `/proc/TID/syscall` names the call with no read of the caller's memory, and it was
that read which sank [the first rule](../appends.md#the-first-rule-ask-the-caller). *Tried:* it shows `ftruncate` while the request waits. A child can look, only in the doubtful case,
and any other answer keeps the `EINTR`. It is worth little, since today's refusal changes nothing.

**W8, a lock on a directory.** FUSE never hears of it, but the security hook `file_lock` does. A BPF program on that hook could refuse such locks on our mount, which is the
clear error that is promised. That needs no change to a kernel that has the BPF security module switched on, and costs guests nothing. It is much machinery for the gain.

## Those that fall in part

**W3, a failed piece leaves zeros.** The twin history is a guest's second write, but a guest's descriptor has no `O_APPEND`, and each request carries its descriptor's flags.
With that flag, a piece that starts beyond the true end, just where a failed one would have ended, can be refused. Only `RWF_NOAPPEND` could be refused wrongly, and with a clear error.
That is the case of the known test. It stands for `RWF_APPEND`. For a write at a fixed offset it is no fault, since a failed write's range is undefined.

**W15, late pages.** `sendfile` asks the same fanotify listener, which can drop the pages first. *Tried,* in the same runs as W14: old bytes three times of three
unmarked, and new bytes three times of three marked. `splice` should be alike. It stands for a page that is already mapped, whose use enters no kernel code.

**L21, a rollback.** The known issue lists two cases that the proof does not cover. If only the daemon restarts, its witnesses could be kept where its other state is.
On kernel paths they could be read back whenever the array reports a reset or a lost nexus. The cost for a rollback that ends no session is also overstated: one read
of a marker can vouch for all the requests that ended before it was sent. But a lone request would still take a second round trip, so that case stands, as does a host that has lost its memory.

## Those that stand

| No. | The attempt | Why it fails |
|---|---|---|
| L12 | Leave a returned path without a key for the stale window, while another works. | It narrows the issue, but the delay has no bound, and the last path cannot wait. |
| L13 | Follow each timeout with PREEMPT AND ABORT of that path's key, which disturbs no peer. | It asks the same array for the same word. |
| L23 | A reservation with one holder, or a watch on multipath.conf. | The first admits only one host, and the second needs a running process. |
| L11 | Put a TPM's key in the slot: it survives a power cut and not a copy. | It would tell physical machines apart, if both have one. A virtual TPM is cloned with its machine. |
| L18 | RESERVE(6), or every write as a compare-and-write. | The first keeps out all peers for as long as a write may come. The second guards only its own sectors, and needs a read first. |
| L22 | Flush after FUA, or read back. | The cache that lies answers those too. |
| W1 | Protection information travels in the same command, and is atomic with its sector. IPsec would do too. | So the proof's last sentence is too strong. But each needs more of the array than the digests that it lacks. |
| L9 | Refuse an overlay on the volume whose header names the running guest's disk. | That would cover the known test, and spare appliances. A link that is only in QEMU's memory remains. |
| L17 | Read each block just before it is first zeroed, and stop at data. | It adds 1 MiB of reading to each new block, and the refusal comes when guests already run. |
| L20 | Keep each block's place in its region's record, or in the block. | The first is a third copy. The second leaves a block short of a MiB. |
| L15 | Read the call's flags from `/proc/TID/syscall`, as for W12. | It would catch `pwritev2`. With AIO and io_uring they are in the caller's memory. |

## A later attempt: L26

A model that wrote none of the earlier code attacked [the proof](../bugs/save-beside-a-second-qemu.md) that a saved QEMU with no locks cannot be kept from going on
after a second has booted on its host. **It falls, and the cure is built.** The verdict is model-labelled.

Its two histories do make the same calls. None of these attempts to tell them apart holds, and they were argued and not run:

| The attempt | Why it fails |
|---|---|
| Make QEMU call at a save | It flushes no clean disk, and reopens none without `auto-read-only`. |
| Look at the first QEMU's vCPU threads as the second writes | Under KVM a paused one is in a futex and a halted one in `KVM_RUN`. Under TCG both are in a futex, and a paused guest may share a disk too. |
| Count the bytes that it writes between the other's write and its own seek, since a save is large | `wchar` leaves out sockets, and a monitor's traffic adds up to any threshold. |
| Believe only `share-rw=on` | With no locks nobody needs to say that, and a disk that is plugged in is on no command line. |

But the proof also assumes, without saying so, that the second history's `cont` must succeed unaided. Tickets assume the opposite everywhere else: what is not
known costs a refusal, and the restore of that very save is refused already. A failed `cont` loses nothing, since the QEMU stays paused and one command lets it go on.
And the doubt is narrow. An inactive QEMU cannot write, so one write by the first after the second's first proves that it ran beside it.

So `cont` fails only if a newcomer has written and the guest has not since. Guests that both use their disk never notice. One that is idle from the other's
first write until its own save needs `--unchecked --process`, which the log names. A restart of the daemon makes each writer a newcomer once more.
*Tried:* `tests/guests/test_neighbours_without_locks.py` has both histories.
