# The package was built without Debian's hardening

Broken: no promise, but a hole in the daemon would have been easier to use. Fixed. Found by the review of c8361e0.

**How it showed.** `readelf` showed no stack protector, no fortified call and no `BIND_NOW`.

**Cause.** The package takes the program from our own build, which never saw `dpkg-buildflags`.

**Fix.** Everything in `src/` that ships is built with those, unless with a sanitizer.

**Test.** In `tests/operations/test_package.py`, `test_the_program_is_hardened` misses them without the fix.

**Cost.** Not measured.

**Attacks.** `readelf` shows the protections in the program.
