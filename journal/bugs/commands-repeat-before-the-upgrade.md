# Before the upgrade, a resize or a snapshot could be made twice

Fixed. Found by a reading of [the fix for upgraded volumes](repeated-resize-and-create.md).

**How it showed.** The answer was lost, the image was shrunk or the snapshot deleted, and the command's repetition undid that.

**Cause.** Without `dated_sizes` the counts stay at zero, which passed for "nothing has happened". That also held if the upgrade came between the attempts.

**Fix.** The asker judges, since the holder may be an older daemon. A create succeeds if the tables have its rows, and is made again only if no table's epoch has moved. A resize succeeds if the size is the one asked for. Anything else fails, and says so.

**Cost.** Until the upgrade, a resize that is cut off before its effect must be run again, and so must a group that was half made. A snapshot reads its tables once more.

**Test.** `tests/operations/test_commands_before_the_upgrade.py`.
