# A short outage left `qualify`'s pattern in another program's data

I8 was broken, and data was lost. Fixed. Found by a tester of the operator's tools.

**How it showed.** The array was cut off for a second during `qualify --force`. The command said "cleanup failed" and
"not fit", and the 32 MiB stayed overwritten. Later in the checks its keys and reservation stayed too.

**Cause.** The clean-up made two attempts with no pause, and the only copy of the content was in memory.

**Fix.** It is repeated every second while the array is away. If there is data to put back that has no limit, and a
warning names the sectors. On a blank LUN, and in `format`, it ends after two minutes. Taking off a tag that may have been
set is repeated likewise. A kernel path that has been removed ends the wait, with an error that names the sectors.

**Test.** `Qualify.PutsTheDataBackAfterAnOutage` takes the array away for ten minutes, at commands throughout the run.
It was not seen to fail without the fix. What did fail with the old programs, 3 times of 3, was a Python test with real processes
and an outage of a second, which is not in this repository.

**Cost.** The command can wait for ever. A second interrupt ends it, and the data is then lost as if it were killed.

**Attacks.** Only read, and its test run again.
