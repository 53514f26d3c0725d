# A replayed lookup made a name open another file

Broken: P6. Fixed. Found by the review of c8361e0.

**How it showed.** The daemon died between saving a node and answering its lookup, and a peer gave the name to another file of the
same size. From then on the first file's new name opened the second file.

**Cause.** A node is named after the request that made it. The next daemon overwrote that node, which still counted as the first
file's current one.

**Fix.** An id that exists is never used again.

**Test.** `test_a_lookup_that_finds_another_file_leaves_the_first_its_node`, in `tests/filesystem/test_replayed_requests.py`. Without the
fix both names read the second file.

**Cost.** The first node stays in the table until the unmount.

**Attacks.** In the same run as [the truncates](replayed-ftruncate.md), programs created files, renamed them over others and read
them by name, through 209 kills. Each name gave its own file. No peer renamed in that run.
