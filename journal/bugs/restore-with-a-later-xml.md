# A restore with a later XML let stale memory in

Found by an independent test of clients.

**How it showed.** `virsh restore OLD --xml PRESENT` succeeded, and the old memory wrote the newer disk.

**Cause.** libvirt gives the hook that XML in place of the save's own, and it had the last guest's good tickets.

**Fix.** The hook reads the tickets from the save itself, which libvirt has open by then. If it finds no save, the guest has no tickets.

**What is left** is L370: `save-image-define` writes a later guest's XML into the save. Voiding the tickets of a guest that was not saved would narrow that, but libvirt does not tell a hook why a domain ended.

**Cost.** A restore from a pipe needs `--unchecked`, and so does one with `--bypass-cache` of a save that is small enough to fit in a pipe.

**Test.** `tests/guests/test_restore_with_xml.py`.

**A design for L370, not built.** libvirt 9 and 11 give a save's header the XML's length and 64 KiB of room, and `save-image-define` keeps that size. So the hook can tell how long the first XML was.
A mark could be padded by a hash of its tickets, and state that length. With up to 4 KiB of padding one wrong XML in 4,096 would still pass, and each new ticket would need a second marking.
Refusing every save whose XML has changed its length is simpler, but refuses `save-image-edit`. Nothing else in the file is both kept and ours to set: libvirt writes the cookie, and QEMU the stream.
