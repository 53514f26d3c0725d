# Budgets by count

**Problem.** Each recent loss of speed was one more command or round trip for some request, and no test saw it. A test cannot assert a time, because the machine may be busy.

| Option | Verdict |
|---|---|
| Divide the array's counters by the number of requests | Not built. Background work goes by the clock, so its share grows with the load. It also shows no round trips. |
| Hold all commands, and release them wave by wave | Not built. Only a wait can tell that a wave is whole. |
| Take each request's commands from the audit, and find the longest row of them that do not overlap | **Chosen.** |

At a load of about 100, between 19 and 24 of 24 requests for data had exactly the counts of the table. The others had more: a refill of the pool, a file's time, or a look at sector 0.
So we judge the third cheapest. The cheapest would let one lucky request hide a cost that all others pay.

**Wrong guesses.** Keeping the files of earlier opens open made an open seem to cost up to 56 commands, because the daemon polls each open file twice a second.
An open of a file export cost 8 commands when we tried it singly, and 10 in the test. A few stats and opens cost one command less than the rest. We did not trace either, and the budgets are the higher counts.

**What it shows.** A `stat` three names deep is 13 round trips in series, an open 15, and a create 29.
