# A spare let in the writes of sessions that no record showed (L196, L225)

They were known issues, found by reading and by an independent test of fencing. On an array whose keys admit a name at every portal, a spare that lacked one of the last owner's portals mounted, and queued writes landed.

**Cause.** Four more kinds of silence passed for proof: an older version's unmount whose slot has no name or was reused, the loss of that version's only copy of a former host,
a format, and garbage in both copies of a former host.

**Fix.** On a volume that an older version may have used, each life that the joiner has not seen needs a record, or the event of a restart or of a present version's unmount.
A format notes in the superblock whether the old volume may have left sessions. Such sessions share no ISID with the joiner's, so it first tests the array: beside its observer's key it reads under the same name
and another ISID. If that is kept out, it mounts. Garbage counts like a page that cannot be read, and is mended likewise.

**What failed.** That test alone passed a spare at its second try on an array with LIO's habits. The first try had left the observer holding the reservation, whose other ISIDs LIO shuts out. So a refusal proves
nothing if a key has gone since the observer came. To carry the old records through a format was not built: a crash in the middle would lose them.

An independent test of the fix found rightful hosts kept out after a power cut. Commands in the rescue slots leave no events, and no longer count. We also let a joiner in while the name's last key stood, and undid that:
a further test showed that this key covers only its own `NAME:pathN`, and a joiner with more sessions let old writes land. So a host that unmounted or lost power under an older version is still refused: nothing shows whether other unmounts came before its own.

**Cost.** On arrays that go by name, each machine needs `--no-old-writes` once after a format over hosts that had not unmounted, and after an older version's unmounts that it did not see. A restart under guests does not.

[Three more cases](a-commands-writes-were-let-in.md) were mended later.

**A lead that was none.** A suspended host registers again, but no host with a given name is ever suspended.

**Test.** `tests/storage/test_unrecorded_sessions.py`.
