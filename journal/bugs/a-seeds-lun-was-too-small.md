# A seed's LUN was too small for its volume

**Found by.** A campaign. Seed 1078402083 failed at its format.

**Cause.** The simulation sizes the LUN for the metadata and a few regions. The format rounds journals of over 32 MiB up by as much as a 32nd, which that sum left out. This seed has many slots and regions of 1 MiB, so fewer were left than a volume needs. The format was right to refuse.

**Fix.** The LUN grows by a region until the format accepts it. To count the rounding for every seed would have made the tight ones roomier, so all others are the runs that they were.

**Test.** The seed is in `regression_seeds.txt`.
