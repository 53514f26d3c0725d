/* Tickets: no guest writes a disk that has changed since its memory last saw it.
 *
 * One image name, and GUESTS QEMU processes that start, migrate, are saved, fail and end for ever.
 * Each has a host of its own. The operator may send any memory to any target that was told
 * nothing, and sends to one that was told only the memory that was named. A ticket that can never
 * be good again is forgotten, so the number of holds, writes, fences and rollbacks has no bound.
 *
 * It asserts that a writer's memory is current, that a running guest is never made to let go, and
 * that a rightful guest is never refused. src/lease/ticket_rule.cc is the code. Its pairs, and the
 * overlapping holds of guests that share a disk, are left to the simulation.
 */
#include "guards.h"

#ifndef GUESTS
#define GUESTS 2
#endif
#ifndef TICKETS
#define TICKETS 2 /* that matter at one time; at most 5 */
#endif
#ifndef ROLLBACKS
#define ROLLBACKS true
#endif
#ifndef LOCKS
bool has_locks; /* both ways, unless it is given */
#define LOCKS has_locks
#define CHOOSES_LOCKS
#endif
#ifndef SAVES
#define SAVES true
#endif

#define SAVED GUESTS /* the index of a save file */
#define NOBODY 7
#define DEAD 6 /* a holder whose host has lost it */
#define ANY 5
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define PUT(set, n, value) set = (set) & ~BIT(n) | ((value) << (n))
#define IS_GOOD(t) (t != 0 && HAS(good, t))
#define IS_ADMITTED(g) (IS_GOOD(has[g]) || has[g] == ticket && ticket != 0 && \
                        (HAS(heard, g) || !GUARD(dead_holders_ticket_was_heard)))
#define HAS_MEMORY(g) (phase[g] == PAUSED || phase[g] == ACTIVE)
#define IS_SERVED(g) (!HAS(fenced, g) && !HAS(lost, g))

#define NONE 0
#define WAITING 1
#define PAUSED 2 /* QEMU has given its disk up, or has yet to take it */
#define ACTIVE 3

/* The lease record. `link` is the connection that leads to that target. */
byte holder = NOBODY, ticket, good, link = NOBODY, counter;
/* A copy of the LUN, made by the array. */
bool has_a_copy;
byte copy_holder, copy_ticket, copy_good, copy_counter;

/* The daemons' memory, and the manager's mark of each guest and of the save file. */
byte has[GUESTS], mark[GUESTS + 1], resumable = NOBODY;
byte fenced, lost, out_is_old, heard;
bool is_owed; /* the holder has gone on, and its new ticket is not on the disk yet */

/* The QEMUs. */
bool is_saved;
byte phase[GUESTS], expects[GUESTS] = NOBODY, out[GUESTS] = NOBODY;

/* What only the checks know: whose memory matches the disk, or its copy, and who must be let in. */
byte current, in_copy, rightful, will_be_rightful;
bool copy_is_current;

byte k, each, live, kept; /* 0 between steps */

inline forget() {
  if
  :: GUARD(tickets_are_random) ->
     live = good | BIT(ticket) | copy_good | BIT(copy_ticket);
     kept = BIT(ticket);
     for (k : 0 .. GUESTS) {
       mark[k] = (HAS(live, mark[k]) -> mark[k] : 0); kept = kept | BIT(mark[k])
     }
     for (k : 0 .. GUESTS - 1) {
       has[k] = (HAS(live, has[k]) && (IS_SERVED(k) || resumable == k) -> has[k] : 0); kept = kept | BIT(has[k])
     }
     good = good & kept & ~1; copy_good = copy_good & (kept | BIT(copy_ticket)) & ~1
  :: else
  fi;
  live = fenced & ~BIT(resumable); lost = lost | live; fenced = fenced & ~live;
  k = 0; each = 0; live = 0; kept = 0
}

inline give(g, t) {
  has[g] = t;
  mark[g] = t
}

#define IS_FREE(t) (t <= TICKETS && !HAS(good | BIT(ticket) | copy_good | BIT(copy_ticket), t))
#define NEXT (IS_FREE(1) -> 1 : (IS_FREE(2) -> 2 : (IS_FREE(3) -> 3 : (IS_FREE(4) -> 4 : (IS_FREE(5) -> 5 : 0)))))
#define CAN_DRAW (GUARD(tickets_are_random) -> NEXT != 0 : counter < TICKETS)

inline draw(g) {
  if
  :: GUARD(tickets_are_random) -> ticket = NEXT
  :: else -> counter++; ticket = counter
  fi;
  give(g, ticket); link = NOBODY; heard = 0; will_be_rightful = 0; is_owed = false;
  PUT(out_is_old, g, out[g] != NOBODY);
  for (k : 0 .. GUESTS - 1) {
    PUT(rightful, k, HAS(rightful, k) && IS_GOOD(has[k]));
    expects[k] = (expects[k] == g -> NOBODY : expects[k])
  }
  if /* QEMU begins no hold in the middle of a copy, and a resume draws no ticket. */
  :: out[g] < GUESTS && phase[out[g] % GUESTS] == WAITING ->
     out[g] = NOBODY; PUT(out_is_old, g, 0)
  :: else
  fi;
  forget()
}

inline hold(g) { holder = g; resumable = NOBODY; PUT(rightful, g, 0) }
inline release() { good = good | BIT(ticket); holder = NOBODY; heard = 0 }

inline changed() {
  good = (GUARD(change_empties_the_list) -> 0 : good);
  rightful = 0; copy_is_current = false; resumable = NOBODY
}

#define MAY_PUBLISH(g) (IS_SERVED(g) && out[g] < GUESTS && has[g] == ticket && ticket != 0 && \
                        !(HAS(out_is_old, g) && GUARD(older_connections_are_not_published)))

/* QEMU stops and gives up its disk. With no locks, nothing tells the daemon. */
inline stop(g) {
  if
  :: LOCKS && holder == g -> release(); PUT(rightful, g, 1)
  :: else
  fi;
  phase[g] = PAUSED
}

inline copy_memory(from, to) {
  PUT(current, to, HAS(current, from)); PUT(in_copy, to, HAS(in_copy, from))
}

/* Its descriptors fail for good, and its daemon knows nothing of it. Its mark stays. */
inline lose(g) {
  if
  :: phase[g] != NONE -> PUT(lost, g, 1); PUT(fenced, g, 0); has[g] = 0; PUT(out_is_old, g, 0)
  :: else
  fi;
  holder = (holder == g -> DEAD : holder);
  PUT(heard, g, 0);
  resumable = (resumable == g -> NOBODY : resumable);
  PUT(rightful, g, 0); PUT(will_be_rightful, g, 0)
}

/* The processes are alike, so only the first that is free starts. */
#define MAY_START (phase[me] == NONE && (me < 1 || phase[0] != NONE) && (me < 2 || phase[1] != NONE))

/* The steps of `me` that involve process `g`. */
#define WITH(g) \
  :: d_step { g < GUESTS && MAY_START && HAS_MEMORY(g % GUESTS) -> /* handoff --ticket */ \
              phase[me] = WAITING; expects[me] = g; has[me] = mark[g % GUESTS]; \
              if \
              :: holder == g && has[me] == ticket -> PUT(heard, me, 1); will_be_rightful = BIT(me) \
              :: else \
              fi } \
  :: d_step { g < GUESTS && MAY_START && HAS_MEMORY(g % GUESTS) && holder == g -> /* handoff --from */ \
              phase[me] = WAITING; expects[me] = g; has[me] = ticket; PUT(heard, me, 1); \
              will_be_rightful = (holder == g -> BIT(me) : 0) } \
  :: d_step { g < GUESTS && HAS_MEMORY(me) && out[me] == NOBODY && phase[g % GUESTS] == WAITING && \
              (expects[g % GUESTS] == me || expects[g % GUESTS] == ANY) -> /* migrate */ \
              out[me] = g; expects[g % GUESTS] = NOBODY }

bool has_begun;

active [GUESTS] proctype Qemu() {
#define me _pid
  has_begun;
  do
  /* A fresh boot needs no ticket. */
  :: d_step { MAY_START && holder == NOBODY && CAN_DRAW ->
              phase[me] = ACTIVE; hold(me); draw(me);
              PUT(current, me, 1); PUT(in_copy, me, copy_is_current) }

  /* Targets. */
  :: d_step { MAY_START ->
              phase[me] = WAITING; expects[me] = ANY;
              has[me] = (holder < GUESTS && !GUARD(untold_target_borrows_nothing) -> ticket : 0) }
  :: d_step { MAY_START && is_saved ->
              phase[me] = PAUSED; copy_memory(SAVED, me); give(me, mark[SAVED]);
              PUT(rightful, me, HAS(rightful, SAVED)) }
  :: d_step { phase[me] == WAITING && expects[me] == ANY && is_saved ->
              phase[me] = PAUSED; expects[me] = NOBODY; copy_memory(SAVED, me) }
  WITH(0) WITH(1) WITH(2) WITH(3)

  /* The connection as a carrier. Either daemon may look at any time, or never. */
  :: d_step { MAY_PUBLISH(me) -> link = out[me] }
  :: d_step { link == me && has[me] == 0 && IS_SERVED(me) ->
              has[me] = ticket; PUT(heard, me, holder < GUESTS);
              if
              :: HAS_MEMORY(me) -> give(me, ticket)
              :: else -> PUT(will_be_rightful, me, holder < GUESTS && out[holder % GUESTS] == me)
              fi }

  /* The switchover, the end of the connection, and a save. */
  :: d_step { out[me] < GUESTS && phase[out[me] % GUESTS] == WAITING ->
              link = (LOCKS && holder == me && MAY_PUBLISH(me) -> out[me] : link);
              PUT(rightful, out[me], HAS(will_be_rightful, out[me]) && (holder == me || resumable == me));
              PUT(will_be_rightful, out[me], 0);
              stop(me); phase[out[me]] = PAUSED; copy_memory(me, out[me]);
              mark[out[me]] = has[out[me]] }
  :: d_step { out[me] != NOBODY -> out[me] = NOBODY; PUT(out_is_old, me, 0) }
  :: d_step { SAVES && HAS_MEMORY(me) && out[me] == NOBODY ->
              PUT(rightful, SAVED, holder == me && mark[me] == ticket);
              stop(me); is_saved = true; copy_memory(me, SAVED); mark[SAVED] = mark[me]; forget() }

  /* The one rule. With locks it is `cont`; with none, a first write or the source's end. */
  :: d_step { HAS_MEMORY(me) && IS_SERVED(me) && holder == NOBODY && CAN_DRAW ->
              if
              :: IS_ADMITTED(me) ->
                 hold(me); phase[me] = (LOCKS -> ACTIVE : phase[me]);
                 if
                 :: GUARD(every_hold_has_a_new_ticket) -> draw(me)
                 :: else -> ticket = has[me]; link = NOBODY; will_be_rightful = 0; forget()
                 fi
              :: else -> assert(!HAS(rightful, me))
              fi }

  /* With no locks. QEMU seeks to the end of its disk as it goes on. */
  :: d_step { !LOCKS && phase[me] == PAUSED ->
              phase[me] = ACTIVE;
              if
              :: (holder == me || resumable == me) && GUARD(seek_begins_a_new_hold) ->
                 is_owed = true; rightful = 0; will_be_rightful = 0
              :: else
              fi }
  :: d_step { holder == me && is_owed && CAN_DRAW -> release(); hold(me); draw(me) }
  :: d_step { !LOCKS && phase[me] == ACTIVE && IS_SERVED(me) && holder < GUESTS && holder != me &&
              !is_owed && (has[me] == ticket || !GUARD(asker_shows_the_ticket)) ->
              assert(phase[holder] != ACTIVE); release() }

  :: d_step { phase[me] == ACTIVE && holder == me && !(is_owed && GUARD(failed_ticket_is_owed)) ->
              assert(HAS(current, me));
              current = BIT(me); PUT(in_copy, me, 0); changed(); forget() }

  /* A fence, a resume under spec/resume.pml's rule, and a mount or a run directory that is lost. */
  :: d_step { holder == me -> holder = DEAD; resumable = me; PUT(fenced, me, 1) }
  :: d_step { resumable == me && holder == NOBODY && CAN_DRAW ->
              PUT(fenced, me, 0); hold(me);
              if
              :: LOCKS && phase[me] == PAUSED && GUARD(unlock_counts_while_fenced) -> draw(me)
              :: else
              fi;
              phase[me] = (LOCKS -> ACTIVE : phase[me]) }
  :: d_step { HAS_MEMORY(me) && !HAS(lost, me) -> lose(me); forget() }

  /* The end of a process. */
  :: d_step { phase[me] != NONE ->
              if
              :: holder == me -> release()
              :: else
              fi;
              lose(me); PUT(lost, me, 0); PUT(current, me, 0); PUT(in_copy, me, 0);
              phase[me] = NONE; mark[me] = 0; out[me] = NOBODY; expects[me] = NOBODY;
              link = (link == me -> NOBODY : link);
              for (k : 0 .. GUESTS - 1) {
                expects[k] = (expects[k] == me -> NOBODY : expects[k]);
                PUT(out_is_old, k, HAS(out_is_old, k) && out[k] != me);
                out[k] = (out[k] == me -> NOBODY : out[k])
              }
              forget() }
  od
}

inline lose_all() { for (each : 0 .. GUESTS - 1) { lose(each) }; rightful = 0; link = NOBODY }

active proctype World() {
#ifdef CHOOSES_LOCKS
  if
  :: has_locks = true
  :: true
  fi;
#endif
  has_begun = true;
  do
  /* A takeover enters nothing. */
  :: d_step { holder == DEAD ->
              holder = NOBODY; PUT(rightful, SAVED, HAS(rightful, SAVED) && IS_GOOD(mark[SAVED]));
              for (k : 0 .. GUESTS - 1) { PUT(rightful, k, HAS(rightful, k) && (HAS(heard, k) || IS_GOOD(has[k]))) }
              k = 0 }
  /* A tool writes the image, or rolls it back. Another file takes its name. */
  :: d_step { holder == NOBODY -> current = 0; changed(); will_be_rightful = 0;
              if
              :: GUARD(tool_replaces_the_ticket) -> ticket = 0; heard = 0; link = NOBODY
              :: else
              fi;
              forget() }
  :: d_step { lose_all(); holder = NOBODY; ticket = 0; current = 0; changed(); good = 0; forget() }

  :: d_step { ROLLBACKS && !has_a_copy ->
              has_a_copy = true; copy_holder = (holder == NOBODY -> NOBODY : DEAD);
              copy_ticket = ticket; copy_good = good; copy_counter = counter;
              in_copy = current; copy_is_current = true }
  :: d_step { has_a_copy ->
              lose_all(); holder = copy_holder; ticket = copy_ticket; good = copy_good;
              counter = copy_counter; current = in_copy; copy_is_current = true; forget() }
  od
}
