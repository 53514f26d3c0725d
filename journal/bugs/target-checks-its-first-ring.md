# A migration's target looked only at its first ring, and undid an fsynced write

Broken: P1. Fixed. Found by the tester of clients and connectors.

**How it showed.** A guest on a socket had two queues, and a write on the second waited for space. Its daemon was stopped, and
the migration switched over. The target served it, skipped that write, and made an older one again, over fsynced data.

**Cause.** Each ring was marked as settled by itself, so the first was. A target claims the disk as soon as one ring has started.

**Fix.** No ring is marked unless every request of every ring was answered. So any one speaks for all.

**Test.** `SessionTest.AnUnansweredRequestKeepsEveryRingUnsettled`. Without the fix the first ring is settled.

**Cost.** Such a guest is refused at its target, as one with a single queue was.

**Attacks.** The case that showed it was run again, with a Linux guest: the target refuses it, and the fsynced block stands. Not
tried: a daemon that stops between the starts of two rings at a reconnect, since only rings that have started are asked.
