# A repair set sound images aside after a wipe of the slots alone

No data is lost, but the guests are not resumed. **Open:** two fixes were built, and undone.
Found by a tester of [that fix](repair-keeps-name-after-a-wiped-journal.md), which caused it.

**How it showed.** The first MiB was wiped, and every journal was whole. A daemon had been restarted, and its guests had only overwritten since; or a lease still named a host
that had only opened the image, and died before an earlier repair. The images went to `/lost+found`.

**Cause.** Such a life writes no page, and a ring with no page of the writer's was taken for a wiped one.

**Fix.** We trusted a ring whose first place holds a page of an earlier life, and we excused a restarted daemon. Each [hid a real loss](repair-misses-the-start-of-a-journal.md), which is worse.

A ring that was never written is zeros, as is a wiped one, and only the slot could have told them apart. The repair sets the file aside.

**Test.** The three `test_a_sound_image_keeps_its_name_…` in `tests/check/test_lost_slots.py` expect the failure.

**Cost.** None.

**Attacks.** After two restarts a life begins in the middle of a used ring, so the first place says nothing of its pages. With the slot and both copies of the rest destroyed, flushed writes read as zeros and the file kept its name. Before this fix it was set aside. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-left-over-qemus-again-and-with-a-journals-start).
