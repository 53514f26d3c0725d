# The name of a failed migration kept out the next target

**Effect.** A rightful target was refused with "h1 is about to take this file". On a socket its guest got I/O errors. No data was lost.

**Found by** `test_on_a_socket_only_the_guest_with_the_older_memory_is_refused`, on a busy machine. Only there did its first
migration last long enough for the target's daemon to see the connection.

**Cause.** A host that sees a migration's connection names itself, unless another is named. That name outlives a source that
takes its image back, since the source may only have been restarted. So after a failed migration to h1, the next target on h2
neither named itself nor could pass h1's name, which lasts a minute from the release.

**Fix.** Once the source has taken the image back, a name that came with no release does not bind a guest that shows the latest
hold's ticket. That guest's claim ends the name. The ticket is judged as before, and everybody else is still kept out.

**Not chosen.** h2 could replace the name when it sees its connection. A quick migration to a socket is never seen, so that would leave the race.

**Test.** `test_the_name_of_a_failed_migration_does_not_keep_out_the_next_target`, which failed with the same message before.
