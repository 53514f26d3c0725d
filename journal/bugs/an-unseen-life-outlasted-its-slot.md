# The claims of an unseen life outlasted its slot (W187)

Seeds 70000398 and 573647418 found it. A slot was mended with too low a number, so its next host got a dead one's claims.

**Cause.** A life that wrote no journal page and no event left no trace that the mender read. The jump of 1,024 was the same each time.

**Fix.** The mender also reads every lease, lock, name and region for the lives that they name.

**Test.** `a_life_between_two_losses_of_the_slots_ends_too`.

**Cost.** The mending of a slot takes longer, by those reads.
