# Starved emulators failed two tests

**Found by** a whole run at a load of 160. The product was right both times.

**How it showed.** In the set-up of `test_sixteen_paths_can_all_go_and_come_back`, `atsfs status` said that the LUN had not answered in 30 s.
And a 24 MiB append through io_uring, in `test_a_large_append_keeps_its_order`, returned just after its 120 s had passed.

**Cause.** The emulators got a small part of a core. `status` takes 1 to 6 s on sixteen paths, 13 to 24 s with a fifth of a core, and gives that message from a tenth on.
The append takes 2.1 s, and 86 s with a twentieth of a core. On 1c06c9fa it takes 1.9 s and 81 s.

**Fix.** The set-up's `status` waits for the LUN's answer, for as long as any command in a guest may take.

**Test.** With a fourteenth of a core, the old set-up failed twice in two tries. The new one passed its one try.

**Cost.** None. The limits of both tests stay, so starvation can still fail them: the write after the outage takes 1.8 to 5.1 s of its 15 s, in 48 tries.
