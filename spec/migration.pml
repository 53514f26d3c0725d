/* A migration with no locks. The target reads one block of the image with no lease, through the
 * source's journal, and then asks for the lease. Each of its steps is one command.
 *
 * The source may die, and the array then loses the records that were not flushed. By takeover.pml
 * that and the replay are one step. space.pml has the freeing of blocks, which is left out here.
 */
#include "guards.h"

#define NOBODY 0
#define SOURCE 1
#define TARGET 2
#define FOREIGN 9
#define MAX_WRITES 3

/* The disk. The block is in the image's map, or in a record of the journal, or free. */
byte writer = SOURCE, tenure;
bool is_named, is_asked_for, source_has_ended;
bool in_map, in_journal, record_is_durable;
byte block; /* 0, the number of the last write, or another file's bytes */

/* The source's memory. */
bool has_let_go, holds = true;

/* Bounds, and what the checks need to know. */
byte writes, synced, names;
bool target_has_asked, target_has_written;

active proctype Source() {
  bool saw_request;
  do
  :: d_step { holds && !has_let_go && writes < MAX_WRITES ->
              assert(!target_has_written); /* P4 */
              writes++; block = writes; in_journal = in_journal || !in_map }
  :: d_step { holds -> synced = writes; record_is_durable = in_journal }
  :: d_step { holds && in_journal -> in_map = true; in_journal = false; synced = writes }
  :: d_step { holds && !saw_request ->
              saw_request = is_asked_for || is_named && !GUARD(source_waits_to_be_asked) }
  :: d_step { holds && saw_request -> assert(target_has_asked); has_let_go = true }
  :: d_step { holds && has_let_go && (!in_journal || !GUARD(release_checkpoints)) ->
              holds = false; in_journal = false; synced = writes; writer = NOBODY }
  /* Its guest is told to go on, and the lease is free. */
  :: d_step { !holds && !source_has_ended && writer == NOBODY && tenure < 3 &&
              !GUARD(source_lets_go_for_good) ->
              writer = SOURCE; tenure++; holds = true; has_let_go = false; saw_request = false }
  :: d_step { holds -> holds = false; source_has_ended = true;
              in_map = in_map || in_journal && record_is_durable; in_journal = false }
  od
}

active proctype Operator() {
  do
  :: d_step { names < 2 -> names++; is_named = true; is_asked_for = false }
  :: d_step { is_named = false; is_asked_for = false }
  :: d_step { source_has_ended && !in_map -> block = FOREIGN } /* a third host takes the block */
  od
}

active proctype Target() {
  byte owed, seen_tenure, seen_writer, data;
  bool from_map, from_journal, has_view, was_live;
  do
  :: owed = synced;
again:
     if
     :: has_view && was_live && GUARD(reader_does_not_lag) ->
        d_step { from_journal = from_journal || in_journal };
        /* The slot shows that the tail has passed us, or that the writer has ended. */
        d_step { has_view = !source_has_ended && in_map == from_map }
     :: else
     fi;
     if
     :: !has_view ->
        d_step { seen_tenure = tenure; seen_writer = writer };
        do
        :: was_live = seen_writer == SOURCE && !source_has_ended;
           from_map = in_map;
           d_step { from_journal = was_live && in_journal };
           if
           :: was_live && (source_has_ended || in_map != from_map) && GUARD(reader_checks_the_tail)
           :: else -> break
           fi
        od;
        has_view = true
     :: else
     fi;
     d_step { data = (from_map || from_journal -> block : 0) };
     d_step { has_view = tenure == seen_tenure && writer == seen_writer };
     d_step { has_view = has_view && !(from_journal && source_has_ended &&
                                       GUARD(journals_blocks_end_with_the_writer)) };
     if
     :: !has_view -> goto again
     :: else -> assert(data != FOREIGN && data >= owed) /* P6, P4 */
     fi
  :: d_step { is_named && writer == SOURCE -> is_asked_for = true; target_has_asked = true }
  :: d_step { writer == NOBODY || writer == SOURCE && source_has_ended ->
              writer = TARGET; tenure++; is_named = false; is_asked_for = false;
              target_has_written = true };
     writer = NOBODY; /* its QEMU ends */
     break
  od
}
