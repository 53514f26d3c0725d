# A repair left files under their names although their journal's end was unreadable

Fixed. Found by the review of c8361e0.

**How it showed.** The last page of a dead host's journal gave medium errors. After the repair the image had its name, and zeros
for an fsynced write.

**Cause.** The repair took a page that it could not read for one that had never been written.

**Fix.** The journal counts as broken if the page after its last cannot be read, so the files that its host held are set aside.

**Test.** `Repair.SetsAsideTheFilesOfAJournalWhoseEndCannotBeRead`. Without the fix the file keeps its name.

**Cost.** Files are set aside that may have lost nothing.

**Attacks.** The first case was run again, and is gone. 28 repairs after hosts were killed under load, with both kinds
of fencing and some power cuts, set no sound file aside.
