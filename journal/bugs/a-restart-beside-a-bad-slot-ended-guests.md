# A restart beside a bad slot ended the guests (D65)

A check of the promises under lost pages found it. The new daemon said that the LUN may have gone back in time.

**Cause.** It judged its predecessor's slot at once, while that was still damaged.

**Fix.** It joins in another slot, and judges once the peers have mended the old one. Waiting with no slot cannot work, since the mender shuts out every key that has none. The guests then need a resume. With no peer nothing restores the slot, and that case is open.

**Test.** `test_a_guest_is_resumed_after_a_restart_beside_a_bad_slot`.

**Cost.** Its guests wait for the mending, and need a resume.
