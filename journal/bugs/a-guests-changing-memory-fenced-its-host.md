# A guest that changed its memory in flight could fence its host

A healthy host could take a new session, or any reset, for a rollback, and end all its guests. Fixed before it was released.

**How it showed.** By reading. The outbox has long said that a guest may change its memory in flight, as Linux does with a mapped page under writeback.

**Cause.** A witness's hash was taken from the guest's memory after the array had answered, so it need not be of the bytes that were sent.

**Fix.** A witness is chosen as its write begins, and its first 4 KiB are sent from a copy, which is what is hashed.
To hash both before and after would have missed a word that changes and changes back, such as a lock.

**Test.** `RecentChanges.NorIsMemoryThatAGuestChangesInFlight`, which changes the memory and changes it back. Without the copy the host fences itself.

**Cost.** A copy of 4 KiB for each witness: every write on a thread with up to four in flight, and one in eight beyond that. It was not timed.
The last seven writes of a burst may now have no witness among them.
