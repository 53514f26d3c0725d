/* One image's lease: a writer or readers, handoff to a named successor, and handles that another
 * host's write has superseded. migration.pml has the guests that take no locks.
 *
 * Each decision is a read and then a compare-and-write, with anything in between. A host may end
 * at any step; by takeover.pml its claims become void only when none of its writes can land, and it
 * may then live again under a higher number.
 */
#include "guards.h"

#define HOSTS 3
#define me _pid
#define NOBODY 255
#define SELF (me * 4 + number[me])
#define IS_ACTIVE(incarnation) \
  ((incarnation) != NOBODY && number[(incarnation) / 4 % HOSTS] == (incarnation) % 4)
#define MAX_VERSION 5
#define MAX_WRITES 2
#define MAX_DEATHS 1

/* The disk. `readers` has, for each slot, 0 or the number of the incarnation that reads. */
byte number[HOSTS] = 1;
byte version, writer = NOBODY, successor = NOBODY, readers[HOSTS];
byte last_holder = NOBODY; /* a host, not an incarnation */
byte write_count; /* in the root page: tenures that have changed the image */
byte content;

/* Each host's memory. */
#define NONE 0
#define READING 1
#define WRITING 2
byte role[HOSTS];
byte in_flight[HOSTS];
bool touched[HOSTS];
byte count_at_release[HOSTS] = NOBODY; /* of a handle that was open across its host's release */

/* Bounds, and what the checks need to know. */
byte writes, deaths, flushed, content_at_release[HOSTS];
byte promised_to = NOBODY, promised_by = NOBODY;

#define OTHER_READS(host) (host != me && readers[host] == number[host])
#define NO_WRITER (!IS_ACTIVE(writer) || !GUARD(one_writer))
#define NO_READERS (!OTHER_READS(0) && !OTHER_READS(1) && !OTHER_READS(2) || \
                    !GUARD(writer_waits_for_readers))
#define NOT_RESERVED (!IS_ACTIVE(successor) || successor == SELF || last_holder == me || \
                      !GUARD(successor_goes_first))
#define UNCHANGED (version == seen || !GUARD(compare_before_write))

inline check() {
  assert((role[0] == WRITING) + (role[1] == WRITING) + (role[2] == WRITING) <= 1); /* P4 */
  assert(role[0] != WRITING && role[1] != WRITING && role[2] != WRITING ||
         role[0] != READING && role[1] != READING && role[2] != READING)
}

inline become_writer() {
  /* No third host slips in. */
  assert(!IS_ACTIVE(promised_to) || promised_to == SELF || promised_by == me);
  assert(content >= flushed); /* P4: it reads all that was flushed */
  if
  :: !IS_ACTIVE(promised_to) || promised_to == SELF -> promised_to = NOBODY; promised_by = NOBODY
  :: else
  fi;
  if
  :: !IS_ACTIVE(successor) || successor == SELF || !GUARD(name_outlives_a_resumption) ->
    successor = NOBODY
  :: else
  fi;
  writer = SELF; last_holder = me;
  role[me] = WRITING;
  /* A handle that outlived a release goes on only if nobody has written since. */
  if
  :: count_at_release[me] != NOBODY &&
     (count_at_release[me] == write_count || !GUARD(old_handles_are_superseded)) ->
    assert(content == content_at_release[me])
  :: else
  fi;
  count_at_release[me] = NOBODY; content_at_release[me] = 0
}

active [HOSTS] proctype Host() {
  byte seen, wish;
  do
  :: d_step { !role[me] && !wish && NO_WRITER && NO_READERS && NOT_RESERVED ->
              wish = WRITING; seen = version }
  :: d_step { !role[me] && !wish && (!IS_ACTIVE(writer) || !GUARD(reader_waits_for_writer)) ->
              wish = READING; seen = version }
  :: d_step {
       wish && version < MAX_VERSION ->
       if
       :: UNCHANGED && wish == WRITING -> version++; become_writer()
       :: UNCHANGED && wish == READING -> version++; readers[me] = number[me]; role[me] = READING
       :: else
       fi;
       wish = NONE; seen = 0; check()
     }
  :: d_step { role[me] == READING -> version++; readers[me] = 0; role[me] = NONE }

  /* The first change of a tenure waits for a durable touch. */
  :: d_step { role[me] == WRITING && !touched[me] && writes < MAX_WRITES && write_count < 3 ->
              touched[me] = true; write_count++ }
  :: d_step { role[me] == WRITING && (touched[me] || !GUARD(touch_before_first_change)) &&
              !in_flight[me] && writes < MAX_WRITES -> writes++; in_flight[me] = writes }
  :: d_step { in_flight[me] -> assert(role[me] == WRITING); /* P4 */
              content = in_flight[me]; in_flight[me] = 0 }
  :: d_step { role[me] == WRITING && !in_flight[me] -> flushed = content }

  /* A handoff names the next host; a release keeps the name. The deadline lets it lapse. The host
   * that asks may have been taken over since it held the image. */
  :: d_step { (last_holder == me || !GUARD(only_the_holder_hands_off)) && successor == NOBODY &&
              version < MAX_VERSION ->
              version++; successor = (me + 1) % HOSTS * 4 + number[(me + 1) % HOSTS];
              promised_to = successor; promised_by = me }
  :: d_step { role[me] == WRITING && (!in_flight[me] || !GUARD(drain_before_release)) ->
              version++; writer = NOBODY; role[me] = NONE; touched[me] = false;
              count_at_release[me] = write_count; content_at_release[me] = content }
  :: d_step { !IS_ACTIVE(writer) && successor != NOBODY ->
              successor = NOBODY; promised_to = NOBODY; promised_by = NOBODY }

  :: d_step { deaths < MAX_DEATHS -> deaths++;
              if
              :: writer == SELF && !GUARD(name_outlives_its_source) -> successor = NOBODY
              :: else
              fi;
              number[me]++;
              role[me] = NONE; in_flight[me] = 0; touched[me] = false; wish = NONE; seen = 0;
              count_at_release[me] = NOBODY; content_at_release[me] = 0 }
  od
}
