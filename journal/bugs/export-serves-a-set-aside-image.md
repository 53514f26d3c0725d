# Exports went on serving an image that a repair had set aside

Fixed. Found by the tester of the operator's tools.

**How it showed.** Hosts were stopped, the volume repaired, and the hosts started. A new guest on an export from before read zeros
for fsynced data, with no error.

**Cause.** An export outlives a stop and goes by the file's id, which a move to `lost+found` keeps.

**Fix.** Each open through an export asks for the image's path, and fails while that is a name that a repair gave it, unless it
was exported by that name. A guest that had already run is [refused by its token](resumed-over-a-repaired-image.md). A new
generation for the file would need no such rule, but every map page carries it, and a repair that was cut off between them would
lose the rest.

**Test.** `test_a_file_export_serves_it_only_once_the_operator_has_chosen_to` and `test_a_new_guest_on_its_socket_is_refused`.
Without the fix both are served.

**Cost.** An open through an export takes one more read for each part of the image's path. `atsfs exports` shows nothing until a
guest has tried, and for a file only the log does.

**Attacks.** The first case is gone. 14,503 opens of an export all succeeded while its image or that one's directory was renamed
3,346 times.
