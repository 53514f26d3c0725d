# A gate, and the rest

**Problem.** The whole suite took 47 to 58 minutes on 32 cores. So it seldom ran on the commit that was submitted, and CI then failed in one to three of its 5,900 tests.

## How to divide the tests

| Option | Verdict |
|---|---|
| By recorded time, or by past failures | Not built. A test would leave the gate for being slow or for finding bugs. |
| A mark on each test, for each kind | Begun. A search through the tests' helpers found over 60 files to mark. It was wrong wherever a fixture's parameter chooses the emulator, as in `test_kernel_memory.py`. A new test could forget its mark. |
| By what a file imports | Not built. `test_restart.py` would leave the gate for one of its 39 tests. |
| The tool that starts the slow thing ends the test | **Chosen.** It is exact, and needs no upkeep. Such a test wastes its set-up, about a second. |

Campaigns start nothing special, so they have a mark.

## The lint

clang-tidy took 78 minutes of processor time on 486 files, in every run, `./dev quick` included. A pass is now filed under a hash of the file and of the headers that it reaches.
The compiler could list those headers, but a header that is linted by itself has no command line. So an include stands for every file whose path ends so, which can only lint too much.
One common header still costs most of those minutes, so `./dev quick` looks only at files whose own text is new.
A change to a system header is not noticed; delete the cache after an upgrade of the libraries.

The files that are exempt were found by a comparison with an old commit. They are now a list, so the gate needs no history.

## Evidence

CI keeps only the end of a run's output. The last failure of a libvirt test left nothing there but its name. So the summary now repeats the first lines of each error.

## The fuzzers

A fixed seed did not fix their inputs: two runs of `stream_fuzz` ended with different corpora, also with fixed addresses. With libFuzzer's own search for leaks off as well, pairs of short runs ended with the same corpus for every fuzzer but that of vhost-user.
Three fuzzers ran for 20 s, and so did less on a busy machine. They now make about as many runs as 20 s of a processor gave them at their start.

## The first runs

- The first `--all` was stopped after 423 tests, none of which had failed. The lint had booked every reserved core, so it waited for the guide, and all other computing waited behind it. With its new recorded cost it books four.
- The first gate took 1,123 s beside other work, with an empty cache of the lint and no recorded costs for hundreds of tests. Its 40 failures were of [two aged tests](bugs/two-tests-aged-in-a-merge.md).
  It used 16,400 s of processor time, a quarter of it for the lint. The costs are now that run's.
- The second gate passed in 698 s on 32 cores, with nothing else running and the lint's passes cached.
