# A second repair saw an overlap where there was none

It refused until the operator gave a file up. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** A host died just after a trim, and a repair applied its journal. Another file got those blocks. Then the dead host's slot was destroyed.

**Cause.** A repair frees discarded blocks and leaves the lease in the dead host's tenure. With the slot gone the journal is applied again, and it put them back into the leaves.

**Fix.** If the root page reflects every record and counts no discarded block, a leaf that the journal changes has none either.
To let no discarded block contest another would have been simpler, but would hide a real overlap.

**Test.** `test_a_second_repair_sees_no_overlap_where_there_is_none`. Without the fix the second repair refuses.

**Cost.** None.

**Attacks.** In 60 runs of six repairs each, with trims, crashes and destroyed slots, none refused for an overlap, and no file had wrong data under its name. By reading, the rule drops only entries that the repair frees anyway.
