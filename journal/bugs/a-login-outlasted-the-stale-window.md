# A swallowed login was waited for beyond the stale window (D23)

It was a known issue, from an attack on [another fix](queue-of-logins.md). A way that swallowed logins for 105 to 120 s got its host taken over, which breaks P8.

**Cause.** Logins began at 0, 5, 25, 85 and 105 s, whatever the window, and the last was waited for until 125 s.

**Fix.** Each heartbeat tells the device when its window ends. A host with no path cuts a long wait short, and begins afresh 5, 2.5 and 1.25 s before then.

An independent test found that this gave up logins that were only slow, and would have ended in time. So the extra sessions now go on waiting, until a fresh login at their portal is answered. Without that last rule, a heartbeat that one of them had lost still cost the host.

**Cost.** Three more logins for each path, in an outage that lasts that long. A host with no extra session loses a login that would have ended in the window's last 5 s. An outage that ends within the last 1.25 s still costs a takeover.

**Test.** The scenario `logins_that_are_swallowed_for_nearly_the_stale_window_cost_only_time`, and `tests/storage/test_swallowed_logins.py`.
