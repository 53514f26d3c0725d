# The format of a backup stream

**This holds today.** It is what `atsfs send` writes and `atsfs receive` reads. [The manual](../docs/backups.md#send-and-receive) says how to use them, and
[backups.md](backups.md) why they are so. Every later release must read these streams.

Numbers are little-endian. A header is followed by records, of which the last is the end. Nothing may follow that.

| Offset | Bytes | The header |
|---:|---:|---|
| 0 | 8 | `ATSFSSND` |
| 8 | 4 | the version: 1, or 2 if the base is a clone's origin |
| 12 | 4 | the image's permission bits |
| 16 | 8 | the snapshot's size |
| 24 | 8 | its time, in nanoseconds since 1970 |
| 32 | 8 | its identity |
| 40 | 8 | the base's identity, or 0 |
| 48 | 64 | its name, padded with zeros |
| 112 | 64 | the base's name, or all zeros in a full stream |
| 176 | 8 | a checksum |

| Offset | Bytes | A record |
|---:|---:|---|
| 0 | 8 | 1 for data, which follows the record; 2 for zeros; 3 for the end |
| 8 | 8 | the offset in the image |
| 16 | 8 | the length, at most 1 MiB for data |
| 24 | 8 | the XXH3-64 of the data, or 0 |
| 32 | 8 | a checksum |

Records are in order, do not overlap, and lie within the size. The end has 0 in its three middle fields. A full stream has no records of zeros.
Each checksum is the XXH3-64 of the bytes before it in its header or record, seeded with the previous checksum, or at first with 0.
That finds accidents, and not forgeries. A stream is neither compressed nor encrypted.
