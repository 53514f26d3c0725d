# Who meets a damaged slot

**The problem.** Six known issues were about one page. Each reader of a slot had its own idea of what damage meant: the old copy, an empty slot, or a rollback.

**The rule.** A damaged slot says nothing. Whoever needs it waits for its mending, and refuses if that brings no proof.

| Who | What it does | Scenario, or known issue |
|---|---|---|
| Its host, if it can read it | Writes it again | `guests_run_through_any_destroyed_page` |
| Its host, if only it cannot read it | Waits while a peer shows life | `one_hosts_long_read_error_costs_a_paused_neighbour_nothing` |
| Its host, if no peer shows life | Zeroes the page after a grace | `zeros_that_cure_nothing_are_not_sent_again_at_once`, D185 |
| Its host, if no write heals it | Waits for the array | D2 |
| Its host, back from a suspension | Fences itself, and resumes | D111 |
| Its host's next life | Joins elsewhere, and judges the mended slot | `a_guest_outlives_a_restart_beside_its_destroyed_slot` |
| The same, if no peer had a copy | Gives its guests up | D65 |
| A rival for a lock, a lease or a name | Waits | `a_destroyed_slot_keeps_no_lock_of_an_ended_host` |
| Any other joiner | Waits, or does not mount | `a_site_starts_from_nothing_beside_a_destroyed_page` |
| The mender | Shuts the owner out, and takes the latest life that any record names | `a_life_between_two_losses_of_the_slots_ends_too` |

**Why three rows stay.**

- *D2.* Every host, the released version too, voids a claim only by what that one sector says. Keys alone can drain its host, but not elect one recoverer: two would replay, and the slower would write maps that the other had handed on. Nor can the host tell this from a path that will come back, so it waits as in any outage. No code was tried.
- *D111.* The lost slot said either "suspended" or "being fenced, and drained", and the keys are gone in both cases. To go on in the second would let writes land beside the replay. To wait for the mending gains nothing, since that fences the owner. No code was tried.
- *D185.* [A patch](patches/own-slot-is-zeroed-first.patch) zeroed only the host's own sector first, and spared the page if that changed nothing. It is a plain write to a part of a physical sector, which the simulation forbids for P1: 270 of 3,000 seeds went red. To wait for the stale window instead would let one dead neighbour stall a host's guests for two minutes.

**What was not built.** A second copy of each slot would cure the rest. It needs room that existing volumes lack, and a takeover could no longer begin with one compare-and-write.
