# A claim that was only in the array's cache was believed

Broken: P1 and P2. Fixed. Found by a tester.

**How it showed.** A CAW reached a volatile cache and was aborted, or lost with its connection, before its FUA was done. After a power cut a renamed file had neither name,
or two files had one block. Likewise if the CAW failed, and the cut came just before the flush that follows.

**Cause.** The device sent the CAW again, that copy miscompared, and the read-back showed our bytes. Only an error led to a flush. And that flush came after the read, so it
proved nothing of what had been read.

**Fix.** After a miscompare, a claim that finds its own bytes writes them over themselves, and only that CAW's success counts. It needs no flush, so a heartbeat does it too.
After an error the sector is read again behind the flush.

**Test.** `a_claim_that_was_cut_off_is_made_durable` and `a_claim_that_failed_is_not_lost_before_its_flush`, which lose a name without the guards `miscompare_promises_no_fua` and
`claim_is_read_after_its_flush`.

**Cost.** One more command for each such claim, on an array with a volatile cache.

**Attacks.** All four of the first cases now pass. In 108 renames, unlinks, mkdirs and chmods, 307 CAWs lost their FUA and were aborted, failed or cut off, often several in a row, and a power cut followed
each operation. None was lost or failed, and the volume was consistent. The programs from before the fix lost 16 of 96.
