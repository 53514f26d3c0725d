# A repair set sound images aside after a wipe of the slots alone

No data is lost, but the guests are not resumed. Fixed for a ring that has been used, and **open** otherwise.
Found by a tester of [that fix](repair-keeps-name-after-a-wiped-journal.md), which caused it.

**How it showed.** The first MiB was wiped, and every journal was whole. A daemon had been restarted, and its guests had only overwritten since; or a lease still named a host
that had only opened the image, and died before an earlier repair. The images went to `/lost+found`.

**Cause.** Such a life writes no page, and a ring with no page of the writer's was taken for a wiped one.

**Fix.** It is not if its first place holds an intact page of an earlier life. A life that adopts nothing would have written over that, and so would a wipe from the start of the LUN.
To trust any page of an earlier life would not do: a wipe can take a short life's pages and leave the end of a longer one's.
A restarted daemon takes another ring, which may be new, and to excuse it [hid a real loss](repair-misses-the-start-of-a-journal.md), so that was undone.

What stays open has no rule for reading. A ring that was never written is zeros, as is a wiped one, and only the slot could have told them apart. The repair sets the file aside.

**Test.** `test_a_sound_image_keeps_its_name_after_an_earlier_repair`. Without the fix it loses it.
`test_a_sound_image_keeps_its_name_if_its_host_has_never_written` and `test_a_sound_image_keeps_its_name_after_a_restart` expect the failure.

**Cost.** None.

**Attacks.** After two restarts a life begins in the middle of a used ring, so the first place says nothing of its pages. With the slot and both copies of the rest destroyed, flushed writes read as zeros and the file kept its name. Before this fix it was set aside. See [the review](../reviews/changed-tests-left-overs-again.md).
