# A bit that was flipped on the way was returned or stored (W1)

It was a known issue: a relay changed one letter of a read, and the guest got it.

**Cause.** A daemon offered digests, and went on in silence if the target declined. Guests' data has no checksum of its own.

**Fix.** A daemon's login fails unless both digests are agreed. `--allow-no-digests` accepts the risk. A mount notes the rule in its run directory,
and a daemon whose forerunner left no note only warns, so an upgrade ends no guest. Commands go on without digests, since they carry only records, which have checksums.

**Cost.** A site whose array has digests off must turn them on, or set that option, before a host reboots or joins. The simulated array now allows them by default, so tests and
benchmarks pay for a checksum of each transfer. To read everything twice instead was not built: it doubles the traffic, and cannot undo a write that went to other sectors.

**What an independent test of the fix found.** A refused mount left the note too, so an upgrade after a way back to the older version ended the guests. Now only a daemon that has joined leaves it.
And `atsfs restart` tried a new URL without asking for digests, and stopped a daemon whose successor was refused.

**Test.** `tests/operations/test_reload_without_digests.py` and `tests/storage/test_digests.py`. `tests/storage/test_bad_days.py` has the flipped bit itself.
