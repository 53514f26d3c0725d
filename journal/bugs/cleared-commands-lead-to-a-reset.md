# A reset led to another when its notice was overtaken

Broken: P9. Fixed. Found by the scenario `a_reset_leads_to_no_other_however_long_the_queue`, seed 2, after other fixes had shifted its timing.

**How it showed.** A host reset the LUN while all were queueing for their logins after another's reset.

**Cause.** One of its sessions was first told "commands cleared by another initiator", and was dropped before the notice of the reset arrived. So its
login was given up after 5 s, and its path passed for failed.

**Fix.** That notice gives a session the same patience as one of a reset. A CLEAR TASK SET sends every busy host to the queue just the same.

**Test.** The scenario `a_cleared_task_set_leads_to_no_reset_however_long_the_queue` breaks P9 without the guard `cleared_commands_count_as_a_reset`.

**Cost.** With no verdict, a path that dies just after such a notice holds its writes for 30 to 60 s.

**Attacks.** Its mutation fails at seed 2. The change was read, and not tried on real processes.
