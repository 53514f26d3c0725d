# Dead hosts' keys kept every host out (D31)

It was a known issue. All hosts lost power while their keys filled the LUN, and none could register again.

**Cause.** Only a session with a key can remove one, and a boot has new default names.

**Fix.** A host that has waited in vain finds its last boot's sessions by READ FULL STATUS, logs in as one, and removes that one's key. It first waits 10 s, in which a live machine with its host name would take the session back.
Default names that outlast a boot were not tried, since a clone of the machine would share them.

**What cannot be cured.** An array that does not say whose its keys are leaves no way to find such a session. A host whose keys are all at dead ports has none that it can reach. Both are a LUN with too little room.

**Still open (D31)** on an array that keeps one key for a name. It lists no ISID, so a login would not show a live twin.

**Cost.** The takeover of that boot resets the LUN.

**Test.** `tests/storage/test_keys_of_the_last_boot.py`.
