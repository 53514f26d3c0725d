# A LUN that was not ready at any port was called damaged (D660)

**Found by.** An independent test. It is fixed.

**How it showed.** For some seconds every port answered NOT READY, LOGICAL UNIT COMMUNICATION FAILURE. The log said that more than 4 KiB was damaged, and advised a repair.

**Cause.** LIO gives that answer for a bad sector, so it counted as one. The mender, `check` and a takeover all take such an error for a fact about the place.

**Fix.** It is told apart once, in the device. After that answer to a read of metadata it reads the LUN's first and last sectors. If neither is ready, the error is `not_ready`, which nothing takes for damage.
Otherwise the read is repeated once, since an outage may just have ended. The mender no longer advises a repair for what only needs another attempt.

**Not chosen.** Waiting the outage out, as for a port that is starting: LIO answers so for good once its disk has died. A check in each of the readers: there are over twenty.

**Cost.** Up to three more reads after such an answer. During an outage a call that needs metadata gives `EAGAIN` in place of `EIO`. A guest's data reads are unchanged.

**Test.** `test_a_lun_that_is_not_ready_at_any_port_is_not_called_damaged`, the one after it, and `FailingPort.MakesNoSectorUnreadableIfEveryPortFailsEverything`, which also runs without the fix.

## What the fix broke

A review found five places that tried again only after `Code::io`, and so gave up in an outage. A name or a region that this host had claimed unawares stayed its own until it unmounted, and peers got "other hosts keep this name busy".
A reader did not load its file again, a replaced file was not freed, and QEMU's unlock failed. Each now takes `not_ready` as it took `io`. A takeover's reads needed no change: they fail, and it is tried again.

**Test.** The four scenarios that end in `_an_outage`. The last three places were found by reading, and have no test.
