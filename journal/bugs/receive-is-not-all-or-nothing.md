# `atsfs receive` could spoil an image on a volume

Fixed; [the size](receive-leaves-the-wrong-size.md) came later. Independent tests of backups found these.

**How it showed.**
- After a takeover, it rolled back what a VM had written since.
- After a takeover, it gave the stream's identity to other bytes, and exited with 0.
- It overwrote the disk of a guest with no locks that came while the stream arrived.
- A resize went into the received snapshot.
- A full table was found only after the image had been replaced.
- Running out of space left half an image, and so did a kill.

**Cause.** The writes, the snapshot and the undoing were separate steps. The last two went by name, and were repeated after a fence. The lock that keeps out new writers was dropped at once.

**Fix.** The daemon applies the stream to [a draft](../receiving.md), and one write of the table commits it. Nothing is ever undone. A repeated order is known by its id, and is carried out only while the receiver still holds the image.

**Test.** `tests/operations/test_receive_under_faults.py`.

**Cost.** A full stream needs room for the old content until the end. A restart of the daemon applies the stream again. Reads on the receiving host are slower meanwhile. Every change on the core tests one more flag.
