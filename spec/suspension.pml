/* A silent host loses its keys before anybody needs it, so that it can share another's reset, and
 * gets them back if it returns in time. The array's preemption ends no command.
 *
 * The host may be alive throughout, and may register at any moment. Suspenders and recoverers may
 * stall anywhere, so their preemptions may come at any later time. A "command" is a guest's read or
 * write. The host's own looks at its slot, and its swaps of it, do no harm by being late.
 */
#include "guards.h"

#define KEYLESS 0
#define REGISTERED 1
#define SAW_NO_REPAIR 2
#define ESTABLISHED 3
#define PROPOSED 4
#define ANNOUNCED 5

mtype = { allowed, begun, drained, over };

/* The array, by path. */
bool key[2] = true;
bool in_fabric[2], inside[2];

/* The LUN. */
bool is_live = true;
mtype suspension = allowed;
bool is_as_it_was; /* only a takeover's first step has followed the suspender's write */
bool under_repair;

/* The host. */
byte standing[2] = ANNOUNCED;
bool has_returned;

bool is_gone; /* what it held is another's */

inline remove_keys() {
  do
  :: d_step { key[0] -> key[0] = false }
  :: d_step { key[1] -> key[1] = false }
  :: !key[0] && !key[1] -> break
  od
}

inline reset() { atomic { inside[0] = false; inside[1] = false } }

inline advance(from, to) {
  standing[0] = (standing[0] == from -> to : standing[0]);
  standing[1] = (standing[1] == from -> to : standing[1])
}

#define me _pid
active [2] proctype Path() {
  do
  :: d_step {
       standing[me] == ANNOUNCED ||
       (standing[me] >= ESTABLISHED && !(has_returned && GUARD(returned_host_reads_by_named_paths))) ->
       in_fabric[me] = true
     }
  :: d_step { in_fabric[me] -> in_fabric[me] = false; inside[me] = inside[me] || key[me] }
  :: d_step { inside[me] -> assert(!is_gone); inside[me] = false }
  :: /* Any command that succeeds vouches for what the host remembers. */
     d_step { standing[me] >= ESTABLISHED && key[me] -> assert(!is_gone) }
  :: d_step {
       standing[me] = KEYLESS;
       in_fabric[me] = in_fabric[me] && !GUARD(keyless_path_logs_in_first)
     }
  :: d_step { standing[me] == KEYLESS -> key[me] = true; standing[me] = REGISTERED }
  :: d_step {
       standing[me] == REGISTERED && standing[1 - me] >= ESTABLISHED && key[1 - me] ->
       standing[me] = ESTABLISHED
     }
  :: d_step {
       standing[me] == REGISTERED && !(under_repair && GUARD(returning_host_heeds_a_repair)) ->
       standing[me] = SAW_NO_REPAIR
     }
  :: d_step {
       standing[me] == SAW_NO_REPAIR && suspension != allowed &&
       (is_live || !GUARD(returning_host_reads_its_slot)) ->
       has_returned = true; standing[me] = ESTABLISHED
     }
  od
}

active proctype Heartbeat() {
  do
  :: d_step { advance(ESTABLISHED, PROPOSED) };
     d_step {
       is_live ->
       is_as_it_was = false;
       suspension = (suspension != allowed && GUARD(heartbeat_ends_a_suspension) -> over : suspension)
     };
     d_step { advance(PROPOSED, ANNOUNCED) }
  od
}

#define may_begin (is_live && (suspension == allowed || suspension == over))

active proctype Suspender() {
  do
  :: d_step { may_begin -> suspension = begun; is_as_it_was = true };
     remove_keys();
     if :: GUARD(suspension_takes_a_reset) -> reset() :: else fi;
     d_step {
       if
       :: suspension == begun && (is_as_it_was || !GUARD(suspender_marks_only_its_own)) ->
          suspension = drained
       :: else
       fi;
       is_as_it_was = false
     }
  od
}

/* Suspenders that never finish, and their late preemptions. */
active proctype Rivals() {
  do
  :: d_step { may_begin -> suspension = begun }
  :: key[0] = false
  :: key[1] = false
  od
}

/* A takeover, or a repair. A format is like a repair: it wipes the superblock, and then preempts. */
active proctype Ender() {
  if
  :: is_live = false;
     if
     :: suspension != drained || GUARD(suspended_victim_is_preempted_again) -> remove_keys()
     :: else
     fi;
     if :: suspension != drained -> reset() :: else fi;
     is_gone = true
  :: under_repair = true;
     remove_keys();
     atomic { reset(); is_gone = true };
     d_step { is_live = false; under_repair = false }
  fi
}
