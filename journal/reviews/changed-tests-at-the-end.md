# A second reading of the changes from e4a69074 to 7b4b1fe1

These verdicts are model-labelled, and by reading only: the reader wrote none of the changes, and built and ran nothing.

| Commit | Change | Verdict |
|---|---|---|
| 7b4b1fe1 | The fuzzer's checker | The old one was wrong: it took the table of former hosts for events. As strict: those 112 sectors need a slot's record with its own address. It still knows neither the status pages nor the zeros that mend that table. Those would be false alarms, if an input reaches them. |
| 4207b3a8 | Witnesses in `bad_sectors.cc` | The old rule excused too much. The new one adds the rule from before b9b44a5a, unchanged, and a witness only takes an excuse away. At least as strict as both. |
| f763fdf3 | `libvirt_host.py` keeps libvirt's probe of QEMU | **The old one was not shown to be wrong**, since the hang's cause is a guess. No check or limit changed. But tests now share state through `build/`, and only the first ones meet an empty cache. |
| ef9702b0 | The set-up of `test_sixteen_paths.py` | The old one failed a starved emulator, by a limit that is not the test's subject. **The set-up is looser:** `status` may take 120 s, where the LUN had 30 s to answer. The fault, the four tries and the limit on the write are the same. |
| 4a8fb4a9 | `test_last_moment_disks.py` | The old test was right, and the product was fixed. The same assertion now prints the reason. The new test also requires that a true stray is still reported. |
| e86b22a8 | `test_loadvm_after_an_arrival.py` | An expected failure became a plain test, with one more case. Stricter. Each case fails about once in 4,000, when the product really serves stale memory (L376). The case with no write has no control without the `loadvm`. |
| 5e0a6426, 0e3ac883, 26a6bcec, a680272e, 1e1c89b2 | New tests, most of them expected failures | No older check is lost. Three seeds show mistakes of the simulation, which were listed and not fixed. |
| e86b22a8 | Connection numbers | No new way to refuse a good guest was found, also with an older daemon's record. It narrows L376 and does not close it. A number from the same export's last guest, once surely refused after a write, now has the same odds. |
| ed3c2666 | `check.cc` | Only an error changes, and only before there is a plan. It names the first live slot, which may be that of a dead host or of a command. A host that mounts after that reading still gets the old message. |
| 4a8fb4a9 | `doubts.py` | Sound for one recovery, since a rename can spoil only the pass in which it falls. With more renames it can still miss an XML. It then refuses, which is safe. |
| d3f07da5 | `du.cc` | Right for a file with a name. A deleted file that is kept for clones returns before the mark, so its lost header leaves the maps of `/` too small, with exit code 0. And since the root is not read again, an image that is deleted during the count might pass for damaged. |
| b8b0174c | `cgroups.cc` | Right where there is no cgroup of version 2. But a failure to open `/proc/self/cgroup`, as with no descriptor free, now looks the same. That connection's proxy then stays in the daemon's cgroup, in silence. No data is at risk. |
