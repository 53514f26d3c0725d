# A stalled qualification lost the sector under its tag

512 bytes of other software's data were lost, and a fit LUN was called unfit. Fixed. Found by a tester, in
[a fix](two-qualifies-destroy-data.md).

**How it showed.** The first of two `qualify --force` stalled for 11 to 25 s, and woke in the midst of the second.

**Cause.** One that could not begin put the sector back only if it still saw its own tag. And either run stood by
checks that the other had disturbed, if its own tag was in place at its end.

**Fix.** A run whose tag was ever set cleans up in one way, begun or not. A successor zeroes its tag by
compare-and-write. It sets that tag as soon as it has removed the keys, with no second watch, and if one of its checks
fails it gives an error in place of a verdict.

**Test.** `Qualify.OneThatWakesUnderAnothersReservationPutsItsTagsSectorBack`, and stalls of 10 to 25 s in
`Qualify.TwoAtOncePutTheDataBackAndBlameNoArray`. Both fail without the fix.

**Cost.** Both runs may end with an error. After a killed run, an unfit LUN gets its verdict only at the second try.

**Attacks.** The change and its tests were only read.
