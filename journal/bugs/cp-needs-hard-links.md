# `cp --force` replaced nothing where there are no hard links

Fixed, if the filesystem can exchange two names. Found by a tester.

**How it showed.** It made the whole copy, and then refused.

**Cause.** [The old file's second name](cp-replaces-a-running-disk-off-the-volume.md) was always a link.

**Fix.** If the link fails, the copy takes that name and the two are exchanged. Where there is no `O_TMPFILE`, `cp` first tries
both ways on empty files, and refuses if neither works. Two renames would leave the name free in between: a kill would leave it so, and
a file that was made then could be lost.

**Test.** `test_cp_with_no_hard_links_exchanges_names_or_refuses_before_it_copies`, and the variant with no links of
`test_cp_spares_a_file_off_the_volume_that_is_opened_just_before_the_rename`. Without the fix nothing is replaced.

**Cost.** With neither, the old file must be removed by hand. A kill during the trial can leave two empty files.

**Attacks.** With no link, a rename or an exchange that failed left the old file and no other. A kill just before the exchange left the old
file in its place, and the new copy as `atsfs-replaced-*`. No real filesystem without links was tried.
