# A format from reservations to timed fencing let old writes in

Fixed. Found by the review of c8361e0.

**How it showed.** Writes that were 4 s late, of 120 s allowed, overwrote the new volume's fsynced data.

**Cause.** The wait went by the old volume's fencing, whose reservation keeps its hosts out. But the format then released that
reservation.

**Fix.** Over any volume or reservation, a format for timed fencing waits for the old grace and the new delay, after it has fenced
and before it releases. It does so with no host mounted too, as one that was taken over may still have writes on their way.

**Test.** `ReformatForTimedFencing.OutlastsTheWritesThatAReservationKeptOut`. Without the fix the writes change the medium after
the format.

**Cost.** Such a format takes the grace and `--max-io-delay` longer.

**Attacks.** The first case was run again with its delay of 120 s, and is gone. The rest was only read.
