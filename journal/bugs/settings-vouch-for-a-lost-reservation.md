# A file of settings could restore the reservation at every start

Found by reading, in an independent test of the operator's tools. No loss was shown.

**Cause.** `--restore-reservation` is an operator's word that no other host is paused or cut off. A file of settings accepted it, and so would give that word at every later boot.

**Fix.** It is refused there, as `no-old-writes` is. A line of fstab could give both words too, and a keeper repeated them if they were written with `=true`. `mount.atsfs` now refuses them, and the keeper drops every form.

**Test.** `test_no_file_of_settings_can_restore_the_reservation_at_every_start`.

**Cost.** Whoever has that line must remove it.
