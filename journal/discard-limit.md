# How large a discard an export takes

**Result.** An export takes discards of up to 4 GiB less one block, since Linux sends nothing larger. A trim of an empty 4 TiB
disk fell from 446 to 114 ms. This holds.

**The problem.** On the mount, a trim of a whole disk is one call, and costs what is mapped. An export
tells the guest its largest discard, and the guest cuts the trim into requests of that size. So there
it also costs what is addressed: a round trip for each request, even where nothing is mapped. The first
limit was 1 GiB, which is 4,096 requests for a disk of 4 TiB.

**The choice** (d85bde7) is 4 GiB less one block, which is 1,025 requests. Linux counts a request's bytes
in 32 bits, so it would send nothing larger, and a whole number of blocks keeps every request aligned. A large
request holds nobody up: `Content::discard` locks one map page at a time.

A trim of 4 TiB and a flush, in ms, from the benchmark's table as of d8ff5f7. The old limit is
[the baseline](baseline.md)'s, so the two columns differ by more than this change. The benchmark's guest sends one request
at a time.

| Blocks mapped | Array | Export, 1 GiB | Export, 4 GiB | Mount |
|---:|---|---:|---:|---:|
| 0 | 200 us | 446 | 114 | 1.48 |
| 0 | 1 ms | 463 | 125 | 6.47 |
| 1,000 | 200 us | 911 | 496 | 26 |
| 1,000 | 1 ms | 1,960 | 1,530 | 15.5 |

An empty disk takes about 0.11 ms a request under either limit.

**Not tried.** Several ranges in one request (`max_discard_seg` is 1). The limit on writing zeros stays at
64 MiB, since that request may have to reserve and zero every block that it covers.

**The test.** `test_a_discard_of_many_of_an_exports_largest_requests` has a real guest discard 64 GiB, with
blocks on both sides of the first request's end.
