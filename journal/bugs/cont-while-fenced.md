# A socket's guest that went on while its host was fenced left its target free to write

Broken: D4. Fixed. Found by a tester.

**How it showed.** A paused guest was migrated, and its source's host was fenced. The source got `cont`, then `atsfs resume`, and flushed a
write. Once it had ended, the left-over target was served, and overwrote that.

**Cause.** A guest that runs on leaves a note as its rings start, which a fenced host cannot do. The resume left none either, and its new
tenure counts as the same guest's.

**Fix.** The export's record says that the note is owed. It is left as soon as the resume has succeeded, and the guest changes nothing
before that. It is not left at the `cont`, since a guest that cannot be resumed would then spoil the migration of its successor.

**Test.** `test_a_source_that_goes_on_while_its_host_is_fenced_refuses_its_target`, whose target is served without the fix, and the test
after it for the rightful ones.

**Cost.** One more key in the record, which an older daemon ignores, and one attribute written at such a resume. If that fails, as when the
image's attributes are full, each write tries again and otherwise fails, until the guest is paused and continued. A target that started
between the `cont` and the resume is refused, if the guest then comes to it paused.

**Attacks.** Between the `cont` and the resume came a second fence, an orderly restart, or another pause. The left-over target was refused each time.
