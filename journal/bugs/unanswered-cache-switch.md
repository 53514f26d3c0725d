# An unanswered "cache on" lost fsynced writes

Broken: while a guest sees no write cache, every write is durable before it is answered. Fixed. Found by the tester of clients and
connectors.

**How it showed.** A socket's guest switched its cache on just as the daemon stopped. It went on seeing no cache and sent no
flushes, the next daemon served it write-back, and a power cut lost what it had fsynced.

**Cause.** The daemon saved the switch before QEMU had its acknowledgement, and a daemon that is leaving sends none.

**Fix.** A switch to "on" takes effect only once the acknowledgement is in QEMU's socket. A switch to "off" still comes before it.

**Test.** `SessionTest.TheCacheStaysOffIfTheSwitchIsNotAnswered`. Without the fix the client has no answer, and the disk's cache is on.

**Cost.** If the daemon dies just after the answer, that guest is served write-through until it switches again.

**Attacks.** The first case was run again with a Linux guest, which now sees the cache and keeps its fsyncs. The test fails with
the fix taken out.
