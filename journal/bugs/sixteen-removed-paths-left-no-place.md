# Sixteen removed paths left no place for a new one

It was known issue D33: the host hung.

**Cause.** Each kept its place as a witness that the host is not fenced, until another path had a key.

**Fix.** With no place left, one that has lost no write gives its up, while another witness stays. If all sixteen have lost writes, the host still hangs.

**Test.** `LatePath.FindsAPlaceAfterSixteenHaveGone`.
