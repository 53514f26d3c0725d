# The histories took a size in doubt for a suspension

**Found by** `test_file_exports_under_random_faults[oddities]`, in 1 of 6 runs on an overloaded machine. The product was right.

**How it showed.** "A guest was served without a resume". Its truncate had got `EIO` while the array was full, and its next write succeeded. Nobody had fenced its host, whose log said
that the array might have taken the new size.

**Cause.** That `EIO` is documented, and the check of errors accepted it. The checks of resumes still took each `EIO` for the start of a suspension.

**Fix.** They pass over just the errors that `may_have_changed_the_size` accepts. A guest whose requests are held has no such excuse. The failed record passes now.

**Test.** The stories `a_size_in_doubt_is_no_suspension`, which fails without the fix, and `a_full_array_excuses_no_other_failure_of_a_guest`.

**Cost.** If a fence fails a truncate while the array is full, the checked suspension begins with the guest's next failure, or with the answer to its `atsfs resume`.
