# A harmless notice hid the abort of a login

Broken: P8. Fixed. Found by the review of c8361e0.

**How it showed.** Seed 1007101737. A stranger cleared the task set while both paths were coming up. The host was silent for 9.7 s, and was taken over.

**Cause.** The array keeps one notice, and the probe heard only of a new capacity. Only usable paths allowed for that.

**Fix.** Any notice to the probe of a path that is still coming up ends that login. It does so once, so that a slow login can still end.

**Test.** `Notices.AHarmlessOneMayHideAnAbortWhileAPathComesUp`. Without its guard the write is still waiting after 4 s.

**Cost.** A login that takes over a second may be begun a second time.

**Attacks.** Read, and not attacked on real processes. Its seed is red at c8361e0 and green now.
