/* One guest with two disks, its tokens and the verdict of src/lease/token.cc.
 *
 * The guest begins as a migration's target. It runs, lets go, is restarted, is taken over and is
 * resumed, in any order, and may open a disk again at any time. Meanwhile another host, another
 * process of its own host, or a tidier may take any lease that is free, and after a takeover a reader
 * on another host may. By leases.pml a lease is one step, and by takeover.pml a takeover is.
 */
#include "guards.h"

#define DISKS 2
#define MAX_INTRUSIONS 3
#define MAX_LIVES 3
#define MAX_RELEASES 1

#define NOBODY 0
#define HERE 1
#define THERE 2
#define PEERS_LIFE 9

/* The disk: each lease, each root page, and the data. A hold is known by its tenure. */
byte holder[DISKS], tenure[DISKS] = 1;
byte last_holder[DISKS] = THERE, last_held_in[DISKS] = 1, earlier_hold[DISKS];
byte sharing[DISKS];
byte last_written_in[DISKS] = 1, last_writer[DISKS] = PEERS_LIFE;

/* The guest's host. `lost_before` is its Losses. */
byte life = 1, breaks, lost_before[DISKS];
bool is_unflushed[DISKS];

/* The tokens. What is the same in both is kept once. */
#define FRESH 0
#define PRESENT 1
#define LEFT 2
#define SUPERSEDED 3
byte stage[DISKS], token_life[DISKS], seen[DISKS], rival[DISKS] = 1;
byte seen_sharing[DISKS], token_breaks;
bool has_run, has_handed_over, has_lock, is_suspended;

/* What really happened, for the checks. */
bool is_changed[DISKS], was_held[DISKS], lock_ended;
byte intrusions, releases;
bool is_running;

#define RIVAL(d) (last_holder[d] == HERE -> earlier_hold[d] : last_held_in[d])
#define IS_WRITTEN(d) \
  (last_written_in[d] > seen[d] && !(stage[d] == PRESENT && last_writer[d] == token_life[d]))
/* By tickets.pml, a guest that arrives or has handed over is refused a disk that has changed. */
#define MAY_RUN(d) (stage[d] != SUPERSEDED && !((has_handed_over || !has_run) && is_changed[d]))
#define MAY_CARRY_ON(d) \
  (!(token_breaks != breaks && GUARD(restart_checks_lineage)) && \
   !(IS_WRITTEN(d) && GUARD(restart_checks_writes)))
#define MAY_RESUME(d) \
  (!(rival[d] != RIVAL(d) && GUARD(resume_checks_rivals)) && \
   !(seen_sharing[d] != sharing[d] && GUARD(resume_checks_readers)) && \
   !(has_lock && GUARD(ended_lock_is_not_resumed)) && \
   !(IS_WRITTEN(d) && GUARD(resume_checks_writes)) && \
   !(token_breaks < lost_before[d] && GUARD(resume_checks_losses)))
#define ALL(test) (test(0) && (test(1) || !GUARD(all_disks_or_none)))
#define HAS_CAUSE (is_changed[0] || is_changed[1] || was_held[0] || was_held[1] || lock_ended)

inline see(d) {
  if
  :: stage[d] != FRESH && IS_WRITTEN(d) && GUARD(old_handle_is_superseded) -> stage[d] = SUPERSEDED
  :: else
  fi;
  seen[d] = last_written_in[d];
  rival[d] = RIVAL(d);
  seen_sharing[d] = sharing[d];
  was_held[d] = false;
  if
  :: stage[d] != SUPERSEDED -> stage[d] = PRESENT; token_life[d] = life
  :: else
  fi
}

inline take(d, host) {
  holder[d] = host;
  tenure[d]++;
  if
  :: last_holder[d] != host && GUARD(earlier_hold_is_kept) -> earlier_hold[d] = last_held_in[d]
  :: last_holder[d] != host && !GUARD(earlier_hold_is_kept) -> earlier_hold[d] = 1
  :: else
  fi;
  last_holder[d] = host;
  last_held_in[d] = tenure[d]
}

inline write(d, by) {
  last_written_in[d] = tenure[d];
  last_writer[d] = by
}

inline leave(d) {
  holder[d] = NOBODY;
  is_unflushed[d] = false;
  seen[d] = last_written_in[d];
  if
  :: stage[d] != SUPERSEDED -> stage[d] = LEFT
  :: else
  fi
}

/* A restart sends the unflushed writes again. A takeover finds them or not. */
inline end_life(d, is_taken_over) {
  holder[d] = NOBODY;
  if
  :: is_taken_over && is_unflushed[d] -> is_changed[d] = true; lost_before[d] = breaks
  :: true
  fi;
  is_unflushed[d] = false
}

/* All that a new handle knows by itself. */
inline forget(d) {
  stage[d] = FRESH;
  seen[d] = last_written_in[d];
  rival[d] = RIVAL(d);
  seen_sharing[d] = sharing[d]
}

inline wake() {
  see(0); see(1);
  token_breaks = breaks;
  is_suspended = false;
  assert(!is_changed[0] && !is_changed[1]) /* P1, P4 */
}

active proctype guest() {
  do
  :: atomic { !is_running && !is_suspended && holder[0] == NOBODY && holder[1] == NOBODY ->
       take(0, HERE); see(0); take(1, HERE); see(1);
       if
       :: MAY_RUN(0) && MAY_RUN(1) -> assert(!is_changed[0] && !is_changed[1]) /* P4 */
       :: else -> assert(HAS_CAUSE); break
       fi;
       has_run = true; has_handed_over = false; is_running = true }
  :: atomic { is_running && !is_suspended -> write(0, life); is_unflushed[0] = true }
  :: atomic { is_running && !is_suspended -> write(1, life); is_unflushed[1] = true }
  :: atomic { is_running && !is_suspended -> has_lock = true }
  /* Its host lets go, for a handoff or because the guest hands over. */
  :: atomic { is_running && !is_suspended && releases < MAX_RELEASES ->
       releases++; is_running = false; leave(0); leave(1);
       if
       :: has_handed_over = true
       :: true
       fi }
  :: atomic { is_running && !is_suspended && !has_lock && life < MAX_LIVES ->
       life++; is_suspended = true; end_life(0, false); end_life(1, false) }
  :: atomic { is_running && !is_suspended && life < MAX_LIVES ->
       life++; breaks++; is_suspended = true; lock_ended = has_lock;
       end_life(0, true); end_life(1, true) }
  /* A guest that has handed over is taken over, and comes back with no question but MAY_RUN. */
  :: atomic { !is_running && has_handed_over && !is_suspended && life < MAX_LIVES &&
              holder[0] != HERE && holder[1] != HERE ->
       life++; breaks++; is_suspended = true }
  :: atomic { !is_running && is_suspended -> token_breaks = breaks; is_suspended = false }
  /* It opens a disk again. With both rules that changes nothing: it fails, or copies the token. */
  :: atomic { !is_running && !is_suspended && !GUARD(reopened_disk_remembers) -> forget(0) }
  :: atomic { is_suspended && !GUARD(suspended_disk_is_not_reopened) -> forget(0) }
  /* carry_on */
  :: atomic { is_running && is_suspended && holder[0] == NOBODY && holder[1] == NOBODY &&
              MAY_CARRY_ON(0) && MAY_CARRY_ON(1) ->
       assert(token_breaks == breaks); /* P3: only a resume ends a takeover's errors */
       take(0, HERE); take(1, HERE); wake() }
  /* resume: a look, each lease, and the verdict again */
  :: is_running && is_suspended ->
       atomic { if
       :: ALL(MAY_RESUME)
       :: else -> assert(HAS_CAUSE); break
       fi };
       atomic { holder[0] == NOBODY -> take(0, HERE) };
       atomic { holder[1] == NOBODY -> take(1, HERE) };
       atomic { if
       :: ALL(MAY_RESUME) || !GUARD(verdict_is_asked_under_the_lease) ->
            assert(!was_held[0] && !was_held[1] && !lock_ended); wake()
       :: else -> assert(HAS_CAUSE); break
       fi }
  od
}

/* One for each disk. */
active [DISKS] proctype others() {
  byte d = _pid - 1;
  do
  :: atomic { holder[d] == NOBODY && intrusions < MAX_INTRUSIONS -> intrusions++;
       if
       :: take(d, THERE); was_held[d] = true;
          if
          :: write(d, PEERS_LIFE); is_changed[d] = true
          :: true
          fi
       /* A handle that has merely been left expects its own host's writes. A guest does not. */
       :: take(d, HERE);
          if
          :: !is_suspended -> see(d)
          :: else
          fi;
          if
          :: write(d, life);
             is_changed[d] = is_changed[d] || is_suspended || has_handed_over || !has_run
          :: true
          fi;
          if
          :: !is_suspended -> leave(d)
          :: else
          fi
       :: is_running && token_breaks != breaks -> sharing[d]++; was_held[d] = true
       :: GUARD(tidying_is_no_hold) -> tenure[d]++
       :: !GUARD(tidying_is_no_hold) -> take(d, THERE)
       fi;
       holder[d] = NOBODY }
  od
}
