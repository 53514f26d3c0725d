# A takeover took a misread for damage, and skipped the record

Broken: P2 and P1. Fixed. Found by the review of c8361e0.

**How it showed.** A recoverer read a region or a lease as zeros once, or with a flipped bit three times. It logged success, and fsynced blocks were free or gone.

**Cause.** The replay counted damage as success, since a repair would see to it. Zeros, or a record from elsewhere, were not even read again, and nor was the journal. A region's release
likewise took damage for success, with its bitmap unwritten.

**Fix.** A replay fails at any damage that it [cannot prove](one-damaged-record-ends-every-guest.md), and the takeover is tried again. It no longer marks a lease as `damaged` and goes on, since a misread of a map lost records that way too.
A record that does not belong in its sector is read three times, and so is the page that ends the journal, over 3 ms. If both of its copies read as zeros for all that
time, it still passes for the end. A release writes the bitmap first, in a CAW of its own that may write over damage, and so carries no news itself.

**Test.** `a_replay_skips_no_record_that_it_misreads`, `a_misread_page_is_not_the_end_of_a_journal` and `a_release_that_meets_damage_forgets_no_block`. Without their guards the file is
short, or its blocks are marked free.

**Cost.** A takeover or a restart takes 3 ms and two round trips more. A release of a region that has changed takes one more CAW. For real damage, see [the next](damaged-lease-drops-journal.md).

**Attacks.** The first cases are gone on real processes, and all three scenarios are red at c8361e0. What real damage now does is in [the next](damaged-lease-drops-journal.md).
