# Bugs

One file for each bug that was found in c8361e0 or later. [Earlier ones](../reviews/bugs.md) have a row each.
The README's "Known issues" lists those that are still open.

Each file begins with what was broken and whether it is fixed. Then come: **How it showed**, **Cause**, **Fix**,
**Test** (and how that fails without the fix), **Cost** (in speed, availability, format or protocol), and
**Attacks** (what somebody who did not write the fix tried against it).
