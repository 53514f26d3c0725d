# A rightful resume was refused after its slot had been reused four times

Seed 1750000444 met it, and an independent reading found the excuse that had made it green.

**Cause.** Only an event told a takeover from a LUN that had gone back, and a slot keeps four.

**Fix.** Each slot that a peer took over is copied to the table of former hosts before it is reused. Such a copy gives way once the table's 56 pairs of places have all been used. It costs that mount a read and two writes.

**Test.** The scenario `a_guest_resumes_although_the_event_of_its_takeover_is_overwritten`.
