# What the fixes on the data path cost

**Result.** No median moved by more than 6%, and every pair of ranges overlaps. The fixes stay.

They are: [turns for whole requests](bugs/a-flood-outgrew-the-memory-bound.md), a look at whether a stream is being [received](receiving.md), and a look at the age of a file's quotas. They were not timed one by one.

9cc35496 and 2daa38f8 ran in turn, three times each, with default settings on a quiet machine with 32 cores:

    ./dev bench one-image,host --subjects atsfs --latencies 200us --works reads,overwrites,first_writes --guests 16 --rounds 1 --brief

These are thousands of requests a second: the median, and the range.

| Front end | Work | Before | After |
|---|---|---|---|
| The mount, 16 guests | reads | 249 (214-249) | 245 (245-251) |
| | overwrites | 251 (213-254) | 247 (241-251) |
| | first writes | 190 (181-193) | 188 (177-202) |
| File exports, 16 guests | reads | 356 (350-364) | 352 (336-375) |
| | overwrites | 362 (356-377) | 360 (331-375) |
| | first writes | 240 (216-246) | 232 (222-245) |
| Sockets, 16 guests | reads | 463 (440-465) | 444 (424-449) |
| | overwrites | 527 (488-530) | 510 (483-516) |
| | first writes | 273 (245-283) | 261 (239-274) |
| A socket, one guest | overwrites | 89 (80-94) | 86 (80-90) |
| | first writes | 51 (49-52) | 48 (48-50) |

All eleven medians fell, so a cost of about 3% is likely. One image with more than 64 requests in flight, where the turns bind, was not measured.
