# A returning machine let its spare's queued writes in

An independent test of fencing found it: a peer's fsynced pages were overwritten. It stayed open for a machine whose last daemon was an older version's (L31).

**Cause.** A fenced life was taken for one of this machine's boots by its host name, or by comparing clocks.

**Fix.** A machine knows its own lives by their keys, and [one rule](../unrecorded-hosts.md#one-rule) covers the rest. The cost: a machine that was stopped under an older version may need `--no-old-writes` once.

**Test.** The stories that begin with `returns` in `tests/storage/test_taking_a_name.py`.
