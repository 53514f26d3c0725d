/* Mending one destroyed claim while hosts run. The claim stands for a lease, a region, a lock or a name.
 *
 * The sector can be destroyed at any time. That also stands for the plain write of zeros over an
 * unreadable page, however late it lands, since it writes no claim. Two menders may be at work at
 * once, and either may stop anywhere. A host that is fenced has ended, and its claim is void.
 */
#include "guards.h"

#define HOSTS 2
#define NOBODY HOSTS
#define me _pid
#ifndef MAX_DAMAGES
#define MAX_DAMAGES 2
#endif
#ifndef MAX_CALLS
#define MAX_CALLS 2
#endif

mtype = { record, damage, draft };

/* The sector. A record is never written twice alike, so a swap of one is a single step here. */
mtype kind = record;
byte holder = NOBODY, number;

byte damages, calls;
byte call[2]; /* of each mender, in its slot */

bool holds[HOSTS], remembers[HOSTS], in_flight[HOSTS], fenced[HOSTS];
byte answer[HOSTS];

#define IS_FREE (holder == NOBODY || fenced[holder % HOSTS])
#define IS_HEARD(host) (answer[host] == ours || fenced[host] || !GUARD(mender_hears_every_host))
#define ACTS(host) (holds[host] && !fenced[host])

active [HOSTS] proctype Host() {
  bool won;
  do
  :: atomic { !holds[me] && !fenced[me] -> in_flight[me] = true };
     atomic {
       won = kind == record && (IS_FREE || holder == me) && !fenced[me];
       if :: won -> holder = me :: else fi
     };
     atomic { holds[me] = won; remembers[me] = remembers[me] || won; in_flight[me] = false; won = false }
  :: /* The outcome of a release may never be known. */
     atomic {
       holds[me] -> holds[me] = false; remembers[me] = !GUARD(claim_is_forgotten_before_its_release)
     };
     atomic { if :: kind == record && holder == me && !fenced[me] -> holder = NOBODY :: else fi }
  od
}

active [HOSTS] proctype Answerer() {
  byte host = _pid - HOSTS, heard;
  bool has_it;
  do
  :: atomic { if :: call[0] != 0 -> heard = call[0] :: call[1] != 0 -> heard = call[1] fi };
     atomic { !in_flight[host] || !GUARD(answer_outwaits_claims) -> has_it = remembers[host] };
     atomic {
       if
       :: !fenced[host] && kind == draft && number == heard ->
         if :: has_it && GUARD(holder_testifies) -> holder = host :: else fi;
         answer[host] = heard
       :: !fenced[host] && kind == record -> answer[host] = heard
       :: else
       fi;
       heard = 0; has_it = false
     }
  od
}

active [2] proctype Mender() {
  byte slot = _pid - 2 * HOSTS, ours, seen;
  do
  :: atomic {
       kind != record && calls < MAX_CALLS ->
       calls++; ours = (GUARD(no_draft_is_made_twice) -> calls : 1);
       kind = draft; number = ours; holder = NOBODY
     };
     call[slot] = ours;
     IS_HEARD(0);
     IS_HEARD(1);
     atomic { kind == draft && number == ours -> seen = holder };
     atomic {
       if
       :: (kind == draft && number == ours && holder == seen) || !GUARD(plain_write_makes_no_claim) ->
         kind = record; holder = seen; number = 0
       :: else
       fi;
       call[slot] = 0; ours = 0; seen = 0
     }
  od
}

active proctype World() {
  do
  :: atomic { damages < MAX_DAMAGES -> damages++; kind = damage; holder = NOBODY; number = 0 }
  :: atomic { !fenced[0] && !fenced[1] -> if :: fenced[0] = true :: fenced[1] = true fi }
  :: assert(!(ACTS(0) && ACTS(1))) /* P2 and P4 */
  od
}
