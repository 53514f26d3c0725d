/* A host is killed and restarted, again and again, while it writes to two images and a peer wants
 * them. Each life recovers the earlier ones, and passes their leases to itself on the way.
 *
 * Draining a life and replaying its journal for one image are one step each; takeover.pml justifies
 * that. A lease is taken or passed in one step, which is what leases.pml shows of a read and a
 * compare-and-write. The peer may take over any life at any moment, and may itself be the recoverer.
 */
#include "guards.h"

#define LIVES 4
#define IMAGES 2
#define PEER LIVES
#define NOBODY 255
#define MAX_WRITES 2

#define EMPTY 0
#define LIVE 1
#define FENCING 2
#define RECOVERED 3

/* The disk. A root holds the last write, and how far the tenure's records have been applied. */
byte slot[LIVES], recoverer[LIVES] = NOBODY;
byte writer[IMAGES], root[IMAGES], applied[IMAGES];
byte record[LIVES * IMAGES], sequence[LIVES * IMAGES]; /* each life's last for each image */

/* The running life's memory. */
#define JOINING 0
#define SERVING 1
byte life, phase = SERVING, next_sequence;
bool holds[IMAGES] = true;
byte replayed[LIVES]; /* a bit for each image, by the present recoverer */

/* What the checks need to know. */
byte writes, acknowledged[IMAGES];
bool peer_had[IMAGES], peer_took_over;

#define ALL_IMAGES 3
#define IS_VOID(owner) (owner != PEER && slot[owner % LIVES] == RECOVERED)
#define IS_DRAINED(who) (who == NOBODY || (who != PEER && slot[who % LIVES] >= FENCING))
#define RUNS (slot[life] == LIVE)
#define ACTS(who) (who == PEER || (who == life && RUNS && phase == JOINING))
#define AT(victim, image) (victim * IMAGES + image)
#define OWES(victim, image) (writer[image] == victim && recoverer[victim] != PEER)

inline replay(victim, image) {
  if
  :: writer[image] == victim && record[AT(victim, image)] &&
     sequence[AT(victim, image)] >= applied[image] ->
    root[image] = record[AT(victim, image)]; applied[image] = sequence[AT(victim, image)] + 1
  :: else
  fi;
  replayed[victim] = replayed[victim] | 1 << image
}

inline depose(victim, who) {
  slot[victim] = FENCING; recoverer[victim] = who; replayed[victim] = 0
}

active [LIVES] proctype Recovery() {
  do
  :: d_step { _pid < life && ACTS(life) && slot[_pid] < RECOVERED && IS_DRAINED(recoverer[_pid]) ->
              depose(_pid, life) }
  :: d_step { slot[_pid] != EMPTY && slot[_pid] < RECOVERED && IS_DRAINED(recoverer[_pid]) ->
              depose(_pid, PEER); peer_took_over = true }
  :: d_step { slot[_pid] == FENCING && ACTS(recoverer[_pid]) -> replay(_pid, 0) }
  :: d_step { slot[_pid] == FENCING && ACTS(recoverer[_pid]) -> replay(_pid, 1) }
  :: d_step { slot[_pid] == FENCING && ACTS(recoverer[_pid]) && OWES(_pid, 0) &&
              (replayed[_pid] == ALL_IMAGES || !GUARD(claims_pass_after_the_replay)) ->
              writer[0] = life }
  :: d_step { slot[_pid] == FENCING && ACTS(recoverer[_pid]) && OWES(_pid, 1) &&
              replayed[_pid] == ALL_IMAGES -> writer[1] = life }
  :: d_step { slot[_pid] == FENCING && ACTS(recoverer[_pid]) && replayed[_pid] == ALL_IMAGES &&
              (!OWES(_pid, 0) && !OWES(_pid, 1) || !GUARD(claims_pass_before_recovered)) ->
              slot[_pid] = RECOVERED; recoverer[_pid] = NOBODY; replayed[_pid] = 0 }
  od
}

#define IS_SETTLED(victim) (victim >= life || slot[victim] == RECOVERED || recoverer[victim] == PEER)

inline take_up(image) {
  holds[image] = (writer[image] == life || !GUARD(adoption_is_judged_from_the_record));
  assert(holds[image] || peer_took_over); /* a restart alone loses no lease */
  assert(!holds[image] || !peer_had[image]); /* P4 */
  assert(!holds[image] || root[image] == acknowledged[image]); /* P1 */
  if
  :: holds[image] && applied[image] > next_sequence && GUARD(journal_goes_on_with_the_tenure) ->
    next_sequence = applied[image]
  :: else
  fi
}

inline write(image) {
  assert(writer[image] == life); /* P4 */
  writes++; acknowledged[image] = writes;
  record[AT(life, image)] = writes; sequence[AT(life, image)] = next_sequence; next_sequence++
}

active proctype Host() {
  slot[0] = LIVE;
  do
  :: d_step { RUNS && phase == SERVING && holds[0] && writes < MAX_WRITES -> write(0) }
  :: d_step { RUNS && phase == SERVING && holds[1] && writes < MAX_WRITES -> write(1) }
  :: d_step { life < LIVES - 1 -> life++; slot[life] = LIVE; phase = JOINING; next_sequence = 0;
              holds[0] = false; holds[1] = false }
  :: d_step { ACTS(life) && IS_SETTLED(0) && IS_SETTLED(1) && IS_SETTLED(2) ->
              take_up(0); take_up(1); phase = SERVING }
  od
}

inline take(image) {
  assert(peer_took_over); /* P4: never in the middle of a restart */
  assert(root[image] == acknowledged[image]); /* P1 */
  writer[image] = PEER; peer_had[image] = true
}

active proctype Peer() {
  do
  :: d_step { IS_VOID(writer[0]) -> take(0) }
  :: d_step { IS_VOID(writer[1]) -> take(1) }
  od
}
