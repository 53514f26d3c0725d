# A restart with another portal ended every guest

A fault of [a fix](name-moves-to-another-portal.md). Fixed. Found by the tester of the fixes to sessions and the
operator's tools.

**How it showed.** With `--initiator-name`, on an array that admits only the names in use, a restart with another URL
could not log in, and one with an added URL left that path down.

**Cause.** Only an unmount freed a name. After a restart all were bound to the old portal, and the new one got a further
`NAME:pathN`.

**Fix.** The lock's file keeps each seat's whole login. A daemon that wants a seat for another portal first logs in with
that, outlasts the old session, and frees the seat. If the old portal is dead the name stays bound, since nothing shows
its writes to be dead, and the log names the file.

**Test.** `test_so_they_do_after_a_restart`. Without the fix the daemon does not mount, or the added path stays down.

**Cost.** A login for each seat that moves, and 3 s if its key has gone. While a bound portal is silent, each join waits
5 to 10 s for it.

**Attacks.** With the old portal alive, a restart with fewer or swapped URLs took 1 s, and no held write landed in 8 kinds
of move. With the first of two portals dead or on standby, a restart without it could not mount in 100 tries, although
the other had two admitted names: those go to the extra sessions.
That is mended: a portal's first session now gets its seat first. `test_a_restart_can_drop_a_first_portal_that_is_dead` fails without that.
With the first portal cut off or on standby, or the second cut off, a restart without it then served an open file in 1 s.
So that the seats were dealt again, 21 more restarts and kills kept, restored, swapped or dropped a URL: each mounted within 0.3 s.
