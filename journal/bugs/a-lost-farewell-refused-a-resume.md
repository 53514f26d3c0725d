# A destroyed event refused a resume (D139)

Seed 73801769 found it.

**Cause.** Once its slot was reused, only its event showed that a life had unmounted on this very LUN.

**Fix.** The joiner copies that slot to the table of former hosts. Such records take at most half of the table, and give way to all others. Seed 99772234 then showed the same for a slot that was only mended, which raises its number. That slot still has the life's key, and now counts as proof.

**Cost.** One read and two to four writes for a mount in a slot that was left.

**Test.** `a_guest_is_resumed_although_its_hosts_slot_is_reused_and_its_event_destroyed`.
