# A program that passed for QEMU appended over a peer's data

Lost data. **Fixed.** Found by the review of c8361e0.

**How it showed.** A program named `qemu-backup` appended a sector with `RWF_APPEND` after a peer had, and overwrote the peer's.

**Cause.** QEMU's whole sectors, seeks and truncates are trusted, and a name or a lock made a program QEMU. Also, a write with the offset and bytes of one that had been interrupted was taken for its repetition, though it might be an append that this had overtaken.

**Fix.** That trust goes by the executable. A write that was interrupted in a crowd, where alone it can overtake an append, can be repeated only by its own thread.
A thread's own asynchronous append is still taken for it. The two requests are alike in every field, and to refuse both would fail rightful writes on a busy host.

**Test.** `test_an_append_by_a_program_named_like_qemu_keeps_a_peers_data`, where the peer's sector is gone without the fix, and `test_in_a_crowd_another_threads_write_of_the_same_bytes_is_no_repetition`.

**Cost.** A QEMU whose executable has another name, or that the daemon cannot see, may get `EINTR` after a peer has changed its image's size, which `aio=native` passes to the guest.

**Attacks.** None beyond a reading of the change, which found no way to the trust but QEMU's executable. Other hypervisors
now meet `EINTR` as any program does.

**An executable with QEMU's name.** That stayed open, since `RWF_APPEND` leaves no trace. Tickets close half of it: a guest holds a free file
from its open, so no peer can append. QEMU's tools have no tickets, so the trust must now be earned as well. A descriptor earns it when, under this
host's writer lease, the file has only zeros beyond the kernel's size for it. After that a peer's write
refuses the descriptor altogether, unless it takes turns by locks, and then it has no trust. Growth through another of this host's inodes ends the trust too.
To mark the inode at each foreign size would be simpler, but a write that lands during a fence looks like that, and a resumed guest would get `EINTR`.
`test_an_append_by_an_executable_named_like_qemu_keeps_a_peers_data` has the three cases.

Three things went wrong on the way. The first rule compared only sizes, and gave a real QEMU `EINTR` after somebody had extended its idle image.
The first code waited for the lease before a write had taken its place in line, so the pieces of any large append could overtake each other. And the
stricter rule showed that a tenure's first change made the writer's own inode old, since the mark that dates an inode moved then. Existing tests caught all three.

**Growth by zeros.** A real QEMU's next cluster goes to the old end after an extension, in a request that is the same in every field as such a program's append, and it must not fail.
The first rule for that read `/proc/TID/syscall`, and gave no trust to a `pwritev2` with `RWF_APPEND`. It missed an asynchronous append, whose flags are in the caller's memory, and a plain write could earn the trust just before an append (L15).
To trust no zeros was the first rule above, which failed a real QEMU. To make the plain write wait for the notice would let another user's locked page hold a guest up.

The requests are alike, but the executables are not. Before zeros earn the trust, a child now searches the executable for `block/file-posix.c`, which the assertions of QEMU's driver for files put there.
QEMU cannot be built without those. All five of Debian's programs have it, within their first 12 MB. Any other program is judged as usual, and gets `EINTR`. One that embeds the string on purpose can still have its own append land on zeros, in a file that it may write anyway.

That costs one child process for each such descriptor, as before. If the child cannot read the executable within 5 s, a real QEMU gets that `EINTR`.
A child that is stuck there keeps one of the 16 places in which that user's programs are identified, so a deep queue of such writes could take them all. That was found by reading.
An independent test put `qemu-io` itself on a stalled FUSE mount, and it waited out the stall. After 8 s it was in a page fault, and in no call of ours. Probably the child's open had dropped its cached pages.
`test_an_append_by_an_executable_named_like_qemu_keeps_a_peers_zeros` and `test_nor_does_it_land_on_those_zeros_if_its_call_cannot_be_seen` show it, and `tests/filesystem/test_guests_sizes.py` that a real QEMU is spared.
