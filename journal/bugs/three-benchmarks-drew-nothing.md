# Three groups of benchmarks drew no plot

Broken: nothing that ships. Fixed. Found by the first run of the benchmark's own tests after those scenarios came.

**How it showed.** `test_quick_run_fills_in_the_table` failed for the groups of `time-spent`, `floods` and `deletion`, since no picture was written.

**Cause.** `PLOTS` in `bench/report.py` had no entry for them. Those tests belong to `./dev test --all`, which had not run on that code.

**Fix.** Each of the three has its panels. The test is unchanged.
