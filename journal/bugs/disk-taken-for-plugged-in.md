# Two disks that a guest remembered passed for plugged in

A file that a guest first opens after it has held any other needs no ticket. Two things looked like that.

**The disk after an unchecked one.** `-blockdev` opens a target's disks for writing, one by one. The first began its hold at once if it had
`--unchecked`, so the rest were admitted with no ticket. With no locks, a rightful guest also lost its `--from` for them, and could not make its
source let go. Such a hold now begins at the switchover. Test: `test_a_word_for_one_disk_does_not_admit_a_stale_guest_to_the_next`.

**A file that has got the image's name.** `-drive` opens its disk again by name as it stops and as it goes on. After a rename, and a new
file of the old name, `cont` wrote into that file. Each opening now keeps a hash of its path, and a second file of the same path is refused.
Test: `test_a_source_does_not_go_on_with_a_file_that_took_its_images_name`.
