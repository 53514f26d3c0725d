# An array that reports no cache and no FUA

**The problem.** One kernel log of ONTAP 9.8 shows WCE=0 and DPOFUA=0. atsfs follows each change there with a flush: 4.7 ms against 2.5, measured on
the simulated array.

**What the standard says.** The text of SBC-3 could not be had. Seagate's manual of SCSI commands, which follows SBC-4, says that a write without FUA
may go to a volatile cache, if there is one, and may get GOOD before it is on the medium. A disk's datasheet ties that early answer to WCE. We recall
that SBC has a write with WCE=0 complete only once it is on the medium, and that Linux then sends no flush.

**What that lets us conclude.** A write that ran while WCE was 0 is durable. But MODE SENSE shows WCE only for its own moment. An administrator can
switch the cache on. The notice of that is owed only for a MODE SELECT, not every array gives it, and on a kernel path another program may get it.
`watch_for_a_cache` finds the change within a second. Without the flush, each write of that second would be confirmed and not saved.

| Option | Verdict |
|---|---|
| Trust WCE=0, as Linux does | Loses confirmed writes if the cache is switched on in silence. The fault `reconfigure` does that. |
| Send the flush along with the write | A target may run the two in any order. The ORDERED attribute would bind it, but some targets ignore that. |
| Set FUA although DPOFUA=0 | It may be ignored in silence, as by LIO's `user` backstore. |
| Skip the flush if WCE=0, and the changeable mask has no WCE | That binds only initiators, and not the array's own interface. |
| Skip it if the Extended INQUIRY page has V_SUP=0 | That says that there is no volatile cache at all, and is the best candidate. But an array that fills the page with zeros says the same, and we do not know what ONTAP gives. |

**The choice.** Nothing changes, as none is surely safe. A report from an ONTAP, with that page, should come first.
