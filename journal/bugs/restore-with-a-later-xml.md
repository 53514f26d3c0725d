# A restore with a later XML let stale memory in

Found by an independent test of clients.

**How it showed.** `virsh restore OLD --xml PRESENT` succeeded, and the old memory wrote the newer disk.

**Cause.** libvirt gives the hook that XML in place of the save's own, and it had the last guest's good tickets.

**Fix.** The hook reads the tickets from the save itself, which libvirt has open by then. If it finds no save, the guest has no tickets.

**What was left** is L370: `save-image-define` writes a later guest's XML into the save. Voiding the tickets of a guest that was not saved would narrow that, but libvirt does not tell a hook why a domain ended.

**Cost.** A restore from a pipe needs `--unchecked`, and so does one with `--bypass-cache` of a save that is small enough to fit in a pipe.

**Test.** `tests/guests/test_restore_with_xml.py`.

## `save-image-define`

libvirt gives a save's header the XML's length and 64 KiB of room, and `save-image-define` keeps that size. So the hook can tell how long the first XML was. Nothing else in the file is both kept and ours to set: libvirt writes the cookie, and QEMU the stream.

**Fix.** A mark has up to 4,095 spaces of padding, by a hash of its tickets and bases, and says how long the rest of the XML is. A save passes if its XML has the first length, or if its mark and that rest add up to it. So `save-image-edit` still needs no step.

**What remains.** A later XML passes by chance once in 4,096, or twice if it has been edited too. Two XMLs from an earlier version's hook have no padding, and pass if they are equally long.
Any other replaced XML of that version is now refused, even a rightful edit, since nothing tells the two apart.

A review found that an editor which renames the mark's prefix, as Python's ElementTree does, got a rightful restore refused. So only the mark's values are counted now.
It read libvirt's `virQEMUSaveDataWrite` too, which has the 64 KiB.

**Sparse saves.** We then read `qemu_saveimage.c` and `qemu_driver.c` of libvirt's commit 06bdb1b6, which has that format. It is one more value of the header's `format`, and the 64 KiB are the same.
But libvirt reads the header through one descriptor, and opens another for QEMU. For a sparse save it leaves that at position 0, and the hook looked only at descriptors that had been read.
So every such restore would have been refused, or been given the tickets of another save of that domain that was open. The hook now looks at all that are open to read.
`tests/guests/test_save_headers.py` plays that libvirt; none was run. The hook does not read the header's version, and we found no source with a version 3.

**Not chosen.**

- A feature of the mark that libvirt's parser drops, which would show every replacement exactly. As recalled from its source, libvirt already copies a definition through its parser as it saves.
- A length that only ever grows. It needs a write to the volume before each marking, and a full volume must not stop a migration.
- Padding by the disk's tenure, which the volume already has. A guest can get a new ticket in the same tenure, and then two marks would be sure to agree.
- A digest of the save, taken as it is made. No hook is told the file, so the follower would have to catch libvirt's helper at work, and a quick save would be refused.

**Cost.** A domain's XML is 2 KiB longer on average, and is marked once more whenever its length changes. A save needs `--unchecked` if it is edited, and was made with `--xml` or within a second of such a change. Only libvirt 9.0 was tested.

**Test.** `test_an_old_save_is_refused_although_its_xml_was_replaced_by_a_later_guests` and `test_a_save_whose_own_xml_was_edited_is_restored`.

## A stamp in the header

We took the length for all that was ours to set, and wrote a proof. [A reviewer refuted it](../reviews/three-more-proofs.md) by experiment. The header ends in 56 unused bytes, which `save-image-define` keeps. And QEMU waits for the daemon as it gives up its write lock, while its pipe still leads to the save.

**Fix.** At that unlock the daemon notes the files that QEMU's pipes lead to. At `stopped` the hook writes a digest of the save's own mark into the last 16 of those bytes. A stamped save is restored only with a mark of that digest, whatever its length.
A save with no stamp is judged by its length as before, so nothing rightful is newly refused. Should a later libvirt use those bytes, they are not zero, and the hook leaves them.

**Not chosen.** The follower could have watched for the save with no help from the daemon, but would miss a quick one. It could have stamped a snapshot's memory too, but only after `virsh` had returned, and under whoever was copying that file.

**Cost.** A save waits for a look at every process's input, and for one write. Nothing tells a migration's unlock from it, so that waits for a child too, and for the same look if its QEMU has a console log. Neither was timed.
The first version looked only if the guest had no new connection, and stamped nothing, since libvirt's monitor is one.

**Test.** `test_a_new_save_is_stamped_and_refuses_a_later_xml_of_any_length`.

The test of length was later [replaced by the stamp](unstamped-saves-passed.md).
