# A mailed request was carried out twice

Fixed. An independent test of the fixes for repeated commands found the first way, and a reading the second.

**How it showed.** A holder grew a file for a peer's `atsfs resize`, a program truncated it, and the holder grew it again.

**Cause.** The holder did a taken request again if the array had failed its answer. And an asker whose write had landed unanswered posted it again, if another asker had cleared the answer away, and the record had no room for its receipt.

**Fix.** The holder keeps the outcome, of every kind of request, and repeats only the answer. An asker that finds the record three versions on, and its request gone, counts that as in doubt.

**Cost.** None.

**Test.** `tests/filesystem/test_mailed_requests.py`.
