# A reload ended the guests once the array had turned digests off

Found by reading. Sessions keep the digests of their login, so the daemon ran on. The next one was refused.

**Cause.** `atsfs restart` tried a login only if the settings had changed.

**Fix.** It always tries one if the next daemon will insist on digests, and refuses only for their lack. A crash or a bare signal has no such check, and is then an outage until the array or the setting is mended.

**Cost.** A reload takes 5 s longer while the array is silent. Guests do not wait for that.

**Test.** `test_a_reload_is_refused_once_new_logins_get_no_digests`.
