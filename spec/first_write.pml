/* One page of a new version, over older data. Its block is dirty, and holds a stranger's bytes.
 *
 * A guest writes it three times, and any write may fail. The collector fills it, checkpoints move the
 * journal's tail, and both the holder and another host read it. In every state the holder may die,
 * with its write landed, lost or torn, and a peer replays its journal.
 *
 * This is the plain form: data, then record. early_answer.pml adds a checksum to it.
 */
#include "guards.h"

#define OLDER 0
#define STALE 8
#define TORN 9
#define OWN 7 /* a record; 1 to 3 are promises, each with the checksum of that value */
#define WITHDRAW 6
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

#ifndef EARLY
#define EARLY false
#define MAY_OVERWRITE true
#define MAY_ANSWER_EARLY false
#define KEPT(record) false
#define READS_PROMISES false
#define READER_SEES(record) false
#define READS_ON false
#define MAY_MISREAD false
#define WITHDRAWS_A_PROMISE false
#endif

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
  byte value, promise, marks_then;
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
        :: GUARD(record_follows_the_data) && EARLY -> append(value); promise = appended; marks_then = marks
        :: else
        fi
      }
      send(value);
      atomic {
        if
        :: landed || !GUARD(failed_write_has_no_record) -> own()
        :: !landed && WITHDRAWS_A_PROMISE -> append(WITHDRAW)
        :: else
        fi;
        promise = (MAY_ANSWER_EARLY -> promise : own_record);
        reserved = false
      }
      written >= promise || !GUARD(answer_follows_the_record)
    :: else ->
      atomic { MAY_OVERWRITE; may_be_torn = true; ever_torn = true }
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
  byte least, at, found, promise;
  bool is_owned;
  least = answered;
  if
  :: is_owned = owned /* on the holder */
  :: atomic {         /* on another host */
       for (at : tail .. written - 1) {
         is_owned = is_owned || journal[at] == OWN;
         promise = (READS_PROMISES && journal[at] <= 3 -> journal[at] : 0)
       }
     }
     is_owned = is_owned || bit_in_leaf;
     if
     :: promise == 0
     :: atomic { promise != 0 && READER_SEES(promise) -> found = page } /* the very bytes that it compared */
     :: promise != 0 && !READER_SEES(promise) ->
        atomic { for (at : at .. written - 1) { is_owned = is_owned || READS_ON && journal[at] == OWN } }
     fi
  fi;
  atomic { found = (is_owned -> page : found); assert(IS_RIGHT(found, least, ever_torn)); least = 0; at = 0; found = 0; promise = 0 }
}

/* It changes nothing, and so is tried in every state. What it leaves is a state that the others begin from. */
active proctype recoverer() {
  byte left, seen, at;
  bool is_owned, is_kept;
  do
  :: atomic {
       if
       :: left = page
       :: in_flight != NOTHING -> left = in_flight
       :: in_flight != NOTHING -> left = TORN
       fi;
       if
       :: seen = left
       :: MAY_MISREAD -> seen = TORN
       fi;
       is_owned = bit_in_leaf;
       for (at : tail .. written - 1) {
         is_owned = is_owned || journal[at] == OWN;
         is_kept = journal[at] != WITHDRAW && (is_kept || KEPT(journal[at]))
       }
       left = (is_owned || is_kept -> left : OLDER);
       assert(frozen == NOTHING || left == frozen); /* P11 */
       assert(IS_RIGHT(left, answered, may_be_torn)); /* P1 and P6 */
       left = 0; seen = 0; at = 0; is_owned = false; is_kept = false
     }
  od
}
