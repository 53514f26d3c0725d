# Settings with a byte order mark started no domain

**Found by.** An independent test of files and tenants.

**How it showed.** The volume mounted, but `autostart` died with a `TOMLDecodeError`. The restarter had the same line.

**Cause.** They read the file as plain UTF-8.

**Fix.** They read it as `utf-8-sig`.

**Test.** `test_settings_may_begin_with_a_byte_order_mark`.

**Cost.** None is known, and none was measured.
