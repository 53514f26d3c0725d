# A command on a dead machine fenced its spare

An independent reading of the journal listed it. It takes an array that admits only `NAME`, and rejects READ FULL STATUS.

**Cause.** No answer about the name's keys was taken for no keys, so the command used its bound ISIDs, which were now the spare's.

**Fix.** It refuses while any host has a key, unless this machine's own still stands. A new ISID would not do, since it ends none of the machine's old sessions.

**Test.** The last test of `tests/storage/test_taking_a_name.py`.

**Cost.** That refusal also meets a command that would have done no harm.
