# Sixteen removed paths left no place for a new one

It was known issue D33: the host hung.

**Cause.** Each kept its place as a witness that the host is not fenced, until another path had a key.

**Fix.** With no place left, one that has lost no write gives its up, while another witness stays. While all sixteen have keys, the least useful carries no change, so there is such a one.
It changes within a second of another's failure. A seventeenth place would have needed a wider field in the slot.

**Cost.** With sixteen paths in a map, fifteen carry the writes.

**Test.** `LatePath.FindsAPlaceAfterSixteenHaveGone`, the two after it, and `test_sixteen_paths_can_all_go_and_come_back`.
