# A mender of the slots reset the LUN after it had lost its turn

A delay (P9). Open: D442.

**Found by.** Seed 199301546, in [a campaign of new seeds](../reviews/seeds-of-f763fdf3.md).

**How it showed.** "h0/0 reset the LUN with no cause". One unreadable page of slots cost two resets, half a second apart.

**Cause.** h1 zeroed the page and began to mend it, before h0 had written its slot again. h0 then called too, and led, since its slot is the lower. It replaced h1's drafts.
h1 was waiting at the reset board by then, and `shut_out_the_owners` does not ask whether its reset is still wanted. That one came before h0 had heard every host, so h0 needed another.

**Fix.** None was tried. A takeover's reset [asks again first](reset-with-no-cause.md), and this one could look at its drafts.

**Test.** Seed 199301546 shows it in a5c2054a. It is another run now. It was not shown on real processes.
