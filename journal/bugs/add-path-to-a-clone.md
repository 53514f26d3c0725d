# `add-path` to a clone fenced the host for good

Fixed. Found by the review of c8361e0.

**How it showed.** A copy of the LUN with the same serial number was accepted, the host was fenced, and each rejoin met
the copy again.

**Cause.** The URL joined the list before the path had been used. And whatever one path showed was believed of all.

**Fix.** `add-path` waits for the path to come up, and keeps the URL only then or after 20 s. Until its first use the
path is on trial: if it lacks its witness or shows an old slot while another path works, it alone is turned away. That
leaves the host as if nobody had added it. A path that has registered and then lacks its witness still ends all, since
on some arrays its key admits the others. So does a copy that has the host's keys and no reservation.

**Test.** `test_a_portal_of_a_clone_is_not_kept`, and `LatePath.ToACopyOfTheLunIsTurnedAway` for a copy with the host's
key and for one without. With the guard off the host is fenced.

**Cost.** `add-path` takes up to 20 s if the path does not come up. A copy that has the host's keys is left with one more.

**Attacks.** Before the trial was added, the first case was run again: the host was fenced, rejoined and wrote, and
nothing reached the clone. Since then, clones with the host's keys and without were each offered 21 times, under either
kind of name, on arrays that go by nexus or by name. All were turned away with no fence and no write, and a real portal
that was added among them carried a failover.
