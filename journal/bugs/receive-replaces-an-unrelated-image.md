# A full stream replaced another customer's image

**Found by.** An independent trial of an operator's work.

**Cause.** It was documented, but one slip of a name was enough, where `atsfs cp` needs `--force`.

**Fix.** So does `receive`. No exception is made for a file that an earlier `receive` made, since a full stream does not say whose image it is, and that file may be another's only backup.

**Test.** `test_a_full_stream_replaces_no_file_unless_it_is_forced`.
