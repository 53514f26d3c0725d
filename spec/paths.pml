/* A registration belongs to a path, not to a command: lost paths, retries, rejoining, and the
 * reservation that must never lapse.
 *
 * One host with two paths writes rising values to one sector. The fabric may hold a command for
 * any time, even after the host has given its session up. A peer takes the host over at any moment
 * and may then unmount. The host rejoins as a new incarnation.
 */
#include "guards.h"

#define PATHS 2
#define MAX_INCARNATIONS 2
#define MAX_WRITES 3
#define MAX_PATH_LOSSES 2

/* The array. A key is the number of its incarnation; 0 is no key. */
byte key[PATHS] = { 1, 0 };
bool peer_registered = true;
bool reserved = true;
byte sector;

/* The slot. */
mtype = { LIVE, FENCING, RECOVERED };
mtype state = LIVE;
byte slot_number = 1;

/* One command in the fabric for each session that a path has had lately. */
typedef Command { byte value; byte incarnation; bool awaited };
Command fabric[PATHS * 2];
#define CURRENT(path) fabric[2 * (path)]
#define OLD(path) fabric[2 * (path) + 1]

/* The host. */
#define DOWN 0
#define UP 1
byte link[PATHS] = { UP, DOWN };
byte was_registered[PATHS] = { 1, 0 };
byte incarnation = 1, writes, losses, pending;
bool fenced;

inline clear(command) { command.value = 0; command.incarnation = 0; command.awaited = false }

/* Logging in with the identity that the path had before ends its old session. */
inline log_in(path) {
  if :: GUARD(login_ends_old_session) -> clear(OLD(path)) :: else fi
}

inline lose(path) {
  link[path] = DOWN;
  if
  :: CURRENT(path).value ->
    OLD(path).value = CURRENT(path).value;
    OLD(path).incarnation = CURRENT(path).incarnation;
    clear(CURRENT(path))
  :: else
  fi
}

inline restore(path) {
  d_step { log_in(path) };
  if
  :: was_registered[path] && GUARD(only_probe_a_used_path) ->
    d_step { fenced = key[path] != incarnation }
  :: else ->
    d_step { key[path] = incarnation; was_registered[path] = true };
    /* That may have brought a preempted key back. */
    d_step { fenced = GUARD(prove_slot_after_register) && state != LIVE }
  fi;
  link[path] = (fenced -> DOWN : UP)
}

/* A retry waits until the first copy is dead. */
#define NO_COPY(path) (CURRENT(path).value != pending && \
                       (OLD(path).value != pending || !GUARD(retry_waits_for_old_copy)))

active proctype Host() {
  byte path;
  do
  :: atomic { if :: path = 0 :: path = 1 fi };
     if
     :: atomic { !fenced && link[path] == DOWN } -> restore(path)
     :: d_step { !fenced && !pending && writes < MAX_WRITES -> writes++; pending = writes }
     :: d_step {
          !fenced && pending && link[path] == UP && !CURRENT(path).value &&
          NO_COPY(0) && NO_COPY(1) ->
          CURRENT(path).value = pending;
          CURRENT(path).incarnation = incarnation;
          CURRENT(path).awaited = true
        }
     :: d_step { link[path] == UP && losses < MAX_PATH_LOSSES -> losses++; lose(path) }
     :: /* A crash and a restart, or a rejoin. The key comes before the slot. */
        d_step {
          state == RECOVERED && incarnation < MAX_INCARNATIONS ->
          lose(0); lose(1); was_registered[0] = false; was_registered[1] = false;
          incarnation++; pending = 0; fenced = false
        };
        d_step { log_in(path) };
        d_step { key[path] = incarnation; was_registered[path] = true };
        d_step { slot_number = incarnation; state = LIVE; link[path] = UP }
     :: skip
     fi
  od
}

active proctype Fabric() {
  byte place;
  do
  :: atomic {
       select (place : 0 .. 3);
       if
       :: fabric[place].value && (!reserved || key[place / 2]) ->
         assert(fabric[place].incarnation == slot_number && state != RECOVERED); /* P3 */
         assert(fabric[place].value >= sector); /* an old copy never lands on a later write */
         sector = fabric[place].value;
         pending = (fabric[place].awaited -> 0 : pending)
       :: else -> fenced = fenced || fabric[place].awaited
       fi;
       clear(fabric[place]);
       place = 0
     }
  od
}

active proctype Peer() {
  state = FENCING;
  d_step { key[0] = 0; key[1] = 0 };
  state = RECOVERED;
  d_step {
    peer_registered = GUARD(leave_key_at_unmount);
    reserved = peer_registered || key[0] || key[1]
  }
}
