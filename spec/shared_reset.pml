/* Takeovers that share a reset of the LUN, on an array whose preemption ends no command.
 *
 * Each recoverer has a victim, which sends commands for as long as it has its key. The array may
 * hold one for any time. A reset ends those that were inside when it began, at some moment before
 * its reply. So a victim is drained only by a reset that began after its key was gone, and the
 * recoverer must learn of such a reset from the board alone.
 *
 * A victim stands equally for a path that its own host has preempted, which is all that an older
 * version uses the board for. A takeover by an older version resets by itself, as any host may.
 * Any host may stop anywhere, a leader too, and any host may lead at any moment.
 */
#include "guards.h"

#define HOSTS 3
#define me _pid
#ifndef MAX_SWAPS
#define MAX_SWAPS 5
#endif

/* The array, by victim. */
bool has_key[HOSTS] = true;
bool inside[HOSTS];
bool drained[HOSTS];

/* The board. No two contents are equal, so a compare-and-write compares only their nonces. */
byte number, nonce;
bool under_way;
bool was_spoilt;

/* What the checks need to know: whose keys were gone when some reset began that has now ended. */
byte served;
hidden byte i;

#define BIT(victim) (1 << (victim))

inline swap(next_number, is_under_way) {
  won = nonce == seen_nonce && nonce < MAX_SWAPS;
  if
  :: won -> number = next_number; under_way = is_under_way; nonce++; seen_nonce = nonce
  :: else
  fi
}

/* A victim that has its key may send another command at once, so only the others gain anything. */
inline reset() {
  d_step { for (i : 0 .. HOSTS - 1) { keyless = keyless | (has_key[i] -> 0 : BIT(i)) }; skip };
  d_step {
    for (i : 0 .. HOSTS - 1) { inside[i] = inside[i] && !(keyless & BIT(i)) };
    served = served | keyless;
    keyless = 0
  }
}

inline look() { seen_number = number; seen_nonce = nonce; seen_under_way = under_way }

inline lead() {
  if
  :: GUARD(number_is_posted_before_its_reset) ->
    d_step { swap(seen_number + 1, true) };
    if :: won -> reset() :: else fi
  :: else -> reset(); d_step { swap(seen_number + 1, true) }
  fi;
  if :: won -> d_step { swap(seen_number + 1, false) }; goto finish :: else fi
}

active [HOSTS] proctype Recoverer() {
  byte too_early, seen_number, seen_nonce, keyless;
  bool seen_under_way, won;
  if
  :: GUARD(reset_is_sought_once_the_keys_are_gone) ->
    has_key[me] = false; d_step { look(); too_early = number }
  :: else -> d_step { look(); too_early = number }; has_key[me] = false
  fi;
  do
  :: (seen_number > too_early || !GUARD(shared_reset_begins_later)) &&
     (!seen_under_way || !GUARD(shared_reset_is_waited_for)) -> break
  :: d_step { look() }
  :: d_step { !seen_under_way -> swap(seen_number, false); won = false } /* it asks for company */
  :: true -> lead()
  :: reset(); break
  od;
finish:
  atomic {
    assert(served & BIT(me)); /* a whole reset has followed the loss of the victim's key */
    drained[me] = true;
    too_early = 0; seen_number = 0; seen_nonce = 0; seen_under_way = false; won = false
  }
}

active proctype Array() {
  byte victim;
  do
  :: atomic {
       select (victim : 0 .. HOSTS - 1);
       assert(!inside[victim] || !drained[victim]); /* P3: it could land now */
       inside[victim] = inside[victim] || has_key[victim];
       victim = 0
     }
  :: /* A board that is wiped or unreadable counts from 0 again. */
     d_step { !was_spoilt -> was_spoilt = true; number = 0; under_way = false; nonce++ }
  od
}
