# A restart forgot a paused guest, and `vm list` called it running

**Found by.** An independent test. Both are fixed.

**How it showed.** A guest paused at its quota, and `status` warned. After a restart of the daemon `status` was ok. `vm list` said `running` throughout.

**Cause.** The failed request was only in the daemon's memory, and a paused QEMU sends nothing that would show it again. `vm list` went by the lease alone, which a paused guest keeps.

**Fix.** The failure is one of the opening's marks, which pass to the next daemon. It is saved before the error is answered, and cleared before the answer that shows the guest going on.
A socket needs none: its waiting requests are inherited, and its errors reach the guest and pause nothing.
The hook's follower puts libvirt's own word for the pause in an attribute of the kept XML, which needs no space.

**Not chosen.** Taking `vm list`'s answer from the hosts' pages of status. Each names only three waiting images, and a full volume pauses many more.

**Cost.** A request that begins or ends a pause on a worker goes to the core once. The saved state has a new version.

**Test.** `test_status_remembers_a_paused_guest_through_restarts_until_it_goes_on` and `test_a_paused_domain_is_not_listed_as_running`.
