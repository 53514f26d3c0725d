# `qualify` and `format` call a sound array unfit if its link is slow

A wrong answer. Fixed. Found by reading, while tracing why the tests of emulated hosts failed on a noisy machine.

**How it showed.** With every write answered in 0.3 s, the check of zeroing failed with "no answer within 2m".

**Cause.** The limit was for a whole check, and that one moves 128 MiB in pieces of 32 KiB, one at a time.

**Fix.** The two minutes count from the last piece that was moved.

**Test.** `Qualify.PassesASoundArrayBehindASlowLink`, which fails the zeroing without the fix.
`Qualify.GivesUpOnAnArrayThatFallsSilentInTheMidstOfTheWindow` shows that the limit still holds.

**Cost.** A qualification over such a link takes as long as it needs.

**Attacks.** A real target that held one write in the midst of the window still failed the zeroing, with "no answer within 120 s". A slow link was not tried.
