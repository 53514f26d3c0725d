# `qualify` no longer listed the names that an array must admit

Broken: the advice in a refusal. Fixed before any release.

**Cause.** The list used to be added if the error had a certain text, and is now added if it has a certain cause. `qualify` put the path's name before the message in a new error, which had no cause.

**Fix.** The new error keeps it.

**Test.** `test_an_array_that_needs_more_names_is_refused_with_their_list` found it.

**Cost.** None.
