# A write at a quota waited over 5 s for its refusal

Fixed. The check of the promises met it once.

**How it showed.** An `ENOSPC` took 5.8 s on a slow array.

**Cause.** A host rested up to 5 s between counts. A write that came during a rest also passed over the count after it, and waited for a second rest.

**Fix.** That count serves it, and a rest is at most 2 s. A refusal still takes up to two counts, which are as slow as the array.

**Cost.** A full directory whose count takes over half a second is counted more often.

**Test.** The scenario `a_write_at_a_quota_waits_for_one_rest_at_most`.
