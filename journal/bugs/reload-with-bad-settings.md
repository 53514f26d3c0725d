# A reload ended a healthy daemon although the next could not start with its settings

H1 was broken. Partly fixed: a URL or secret that is well formed and wrong is still open. Found by a tester of the operator's tools.

**How it showed.** `waiting-memory = "128M"` was added to the file, and `atsfs restart --config` run, as the unit's
reload does. After `--restart-wait` the mount was dead.

**Cause.** `restart` read the file, but some rules were applied only by the next daemon.

**Fix.** That bound is a rule of the option. If `restart` takes its mountpoint from the settings, it also parses their
URL and metrics address, and reads the secret.

It does not log in with them, and that was not tried. A reload must go through while the array is away, and a portal
that is away looks like one that is mistyped. A target's refusal could be told apart. Nor does
`atsfs restart MOUNTPOINT` know which file the daemon was started with.

**Test.** `test_a_reload_refuses_settings_with_which_no_daemon_starts` fails without the fix.
`test_a_reload_refuses_a_url_that_leads_nowhere` shows what is open.

**Cost.** Too little `--waiting-memory` on the command line now exits with 2, as other bad options do.

**Attacks.** Settings with two paths, any free port for metrics, no word on metrics, or the least `waiting-memory` are reloaded. A file with no `url` is now refused even if the daemon got that on its command line: give `atsfs restart` the mountpoint then. A tester of the fix found that, and `test_a_reload_takes_settings_whose_url_was_given_on_the_command_line` shows it.
