# A host that had been taken over joined again in the same life

P3 was broken, under timed fencing. Fixed. Found by seed 10036011410.

**How it showed.** A host woke from a pause in which it had been taken over, and changed another slot.

**Cause.** It was leaving a rescue slot for a host's slot, and found the rescue slot reused. That is also what it finds if its leave has won and the reply was lost,
so it went on to join. With keys the array would have refused. So would a host that unmounts have reported success after a takeover.

**Fix.** A reused slot counts as a leave only under a key or a recent heartbeat. Otherwise the host is fenced.

**Test.** The scenario `timed_fencing_stops_a_joiner_whose_rescue_slot_was_reused`, with the guard `reused_slot_is_no_leave` off.

**Cost.** A mount or an unmount fails needlessly if its leave did win, the reply was lost for half a grace, and the slot was reused meanwhile.
