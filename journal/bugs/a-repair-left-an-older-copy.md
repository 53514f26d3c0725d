# A repair left an older copy of a map page

**Found by** an independent test of repairs.

**How it showed.** A repair was killed between its writes of a root page's two copies, and run again. It gave up the dead writer's journal, and `check` found nothing.
Once the newer copy was unreadable, 8 of 9 fsynced MiB read as zeros.

**Cause.** Two intact copies of different versions counted as a sound mirror. That is true only while a journal can bring the older one up to date.

**Fix.** Such a page now *lags*. A repair writes it again, be it a root, a leaf, a header or a table of snapshots. `check` warns of it, unless the file has a writer.

**Test.** `test_an_older_copy_of_a_root_page_is_found_and_rewritten`.

**Cost.** A repair writes more pages.
