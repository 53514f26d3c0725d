# A save with no stamp passed by chance (L370)

**Cause.** A save with no [stamp](restore-with-a-later-xml.md#a-stamp-in-the-header) was judged by the length of its XML, and a later XML fitted once or twice in 4,096.

**Fix.** A mark now says that its save will be stamped, and counts only with that stamp. The padding and the length are deleted. So that nothing ordinary is refused, more saves get one:

| The save | How it is covered |
|---|---|
| A snapshot's memory | The follower stamps it before it marks the domain anew, so no later XML exists yet. |
| Of a guest that only reads the volume | The daemon notes the file as QEMU gives up its lock against writers. |
| Of a guest with only sockets | No daemon hears of it. The hook checks the mark's ticket and then takes its word back, so only the ticket in the guest's own memory counts. |
| One that root cannot write | It is refused. `atsfs handoff IMAGE --here --unchecked` is the way on. |
| An earlier release's, or made while its daemon still runs | It passes if its XML has the first length, as before. [That is what is left](../what-no-host-can-cure.md#a-save-of-an-earlier-release-that-has-been-given-a-later-xml). |

We had declined to stamp a snapshot's memory, since that comes after `virsh` has returned. A copy that is made within that tenth of a second has no stamp, and is now refused, which is the safe side.

An independent test found that the first version refused every save between the package's installation and the daemon's reload. A mark now asks for a stamp only once the daemons note saves.

**Cost.** A domain's XML is 2 KiB shorter. A guest that was saved with no driver for its socket needs `--unchecked`, unless it also has a file on a volume.

**Test.** `tests/guests/test_restore_with_xml.py` and `test_save_headers.py`.
