/* One page of a new version, over older data. Its block is dirty, and holds a stranger's bytes.
 *
 * A guest writes it three times, and any write may fail. The collector fills it, checkpoints move the
 * journal's tail, and both the holder and another host read it. In every state the holder may die,
 * with its write landed, lost or torn, and a peer replays its journal.
 */
#include "guards.h"

#define OLDER 0
#define STALE 8
#define TORN 9
#define OWN 7 /* a record */
#define NOTHING 255

/* The disk. The journal is durable from `tail` to `written`. */
byte page = STALE, journal[8], tail, written;
bool bit_in_leaf;

/* The holder. */
byte appended, own_record, marks, in_flight = NOTHING;
bool owned, reserved;

/* For the checks. An overwrite that is cut off may ruin its page, as it may today. A first write may not. */
byte answered, frozen = NOTHING;
bool may_be_torn, ever_torn;

#define IS_RIGHT(value, least, excuse) (value >= least && value <= 3 || value == TORN && excuse)

inline append(record) { journal[appended] = record; appended++ }
inline own() { append(OWN); own_record = appended; owned = true }

inline send(data) {
  in_flight = data;
  atomic {
    if
    :: page = data; landed = true
    :: page = data; landed = false
    :: page = TORN; landed = false
    :: landed = false
    fi;
    in_flight = NOTHING
  }
}

active proctype guest() {
  byte value, needed;
  bool landed, is_first;
  for (value : 1 .. 3) {
    atomic {
      !reserved || !GUARD(write_waits_for_a_fill);
      is_first = !owned;
      reserved = reserved || is_first
    }
    if
    :: is_first ->
      atomic {
        if
        :: !GUARD(record_follows_the_data) -> own()
        :: else
        fi
      }
      send(value);
      atomic {
        if
        :: landed || !GUARD(failed_write_has_no_record) -> own()
        :: else
        fi;
        needed = own_record;
        reserved = false
      }
      written >= needed || !GUARD(answer_follows_the_record)
    :: else ->
      atomic { may_be_torn = true; ever_torn = true }
      send(value);
      written >= own_record || !GUARD(overwrite_is_answered_after_the_record)
    fi;
    atomic {
      if
      :: landed -> answered = value; may_be_torn = false
      :: else
      fi
    }
    if
    :: atomic { written == appended -> frozen = (owned -> page : OLDER); break } /* a snapshot is sealed */
    :: true
    fi
  }
}

active proctype fill() {
  bool landed;
  atomic { !owned && (!reserved || !GUARD(fill_waits_for_a_write)); reserved = true }
  send(OLDER);
  atomic {
    if
    :: landed -> own()
    :: else
    fi;
    reserved = false
  }
}

active proctype journal_writer() {
  do
  :: atomic { written < appended -> written++ }
  od
}

active proctype checkpointer() {
  byte mark;
  bool image;
  do
  :: atomic { marks < 2 -> marks++; mark = appended; image = owned }
     written >= mark;
     bit_in_leaf = image;
     tail = mark
  od
}

active proctype reader() {
  byte least, at, found;
  bool is_owned;
  least = answered;
  if
  :: is_owned = owned /* on the holder */
  :: atomic {         /* on another host */
       for (at : tail .. written - 1) { is_owned = is_owned || journal[at] == OWN }
     }
     is_owned = is_owned || bit_in_leaf
  fi;
  atomic { found = (is_owned -> page : found); assert(IS_RIGHT(found, least, ever_torn)) }
}

/* It changes nothing, and so is tried in every state. What it leaves is a state that the others begin from. */
active proctype recoverer() {
  byte left, at;
  bool is_owned;
  do
  :: atomic {
       if
       :: left = page
       :: in_flight != NOTHING -> left = in_flight
       :: in_flight != NOTHING -> left = TORN
       fi;
       is_owned = bit_in_leaf;
       for (at : tail .. written - 1) { is_owned = is_owned || journal[at] == OWN }
       left = (is_owned -> left : OLDER);
       assert(frozen == NOTHING || left == frozen); /* P11 */
       assert(IS_RIGHT(left, answered, may_be_torn)); /* P1 and P6 */
       left = 0; at = 0; is_owned = false
     }
  od
}
