# A read got past the notice of a rollback

If an array rolled the LUN back and only gave notice of a reset, commands in flight behind that notice were answered from the older LUN.
Fixed before it was released.

**How it showed.** By reading what had changed when sessions began to outlive a reset.

**Cause.** The login that used to follow a reset also threw away the replies behind its notice. A session that is kept delivered them, before the
look for a rollback.

**Fix.** Such a command is sent again, as before. A change of keys is not, since to repeat a preemption would cost another reset.

**Test.** `RecentChanges.NoReadGetsPastTheNoticeOfARollbackThatKeepsItsSession`. Without the fix the read returns what had been overwritten.

**Cost.** The commands in flight at a reset are sent twice.
