# A reload with a wrong URL or secret ended every guest

Fixed.

**How it showed.** `atsfs restart` ended a healthy daemon whose successor could not log in. And it refused a file with no `url`, although the daemon had that on its command line.

**Cause.** It guessed the next daemon's settings from its own `--config`, and never asked the array, since an array that is away must not stop a restart.

**Fix.** The daemon tells which settings were on its command line, and a hash of its URL, initiator name and secret. The command reads the daemon's own files.
If the hash is the same it goes on. Otherwise a login must find the same LUN, by each new URL too, unless `--force` is given.
A clone with the same serial number passes, since to read the volume takes a key.

**Test.** `tests/operations/test_reload.py`.

**Cost.** A few logins, when those settings have changed.
