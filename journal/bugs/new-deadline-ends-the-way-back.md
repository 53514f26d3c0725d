# Changing a deadline upgraded the volume for good

Hosts could no longer go back to 0.2. Fixed. Found by the review of c8361e0.

**How it showed.** `atsfs upgrade --grace` switched the new features on, even if the change then failed, and was refused
while a host of 0.2 was mounted.

**Cause.** It always upgraded first, from the time when two deadlines were a feature.

**Fix.** With a deadline it changes only that. It refuses during a repair, as the upgrade did.

**Test.** `test_a_new_deadline_switches_no_feature_on`, with a program that plays a newer version. Without the fix the
change is refused.

**Cost.** To do both takes two commands.

**Attacks.** Both deadlines were changed, by URL and by mountpoint, under a host that lacks the newest feature, and that
host mounted again. It was an earlier 0.3, and not 0.2.
