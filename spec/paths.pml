/* A registration belongs to a path, not to a command: lost paths, retries, rejoining, aborts that
 * are still running, and the reservation that must never lapse.
 *
 * One host with two paths writes rising values to one sector. The fabric may hold a command for
 * any time, even after the host has given its session up, and so may the array once it has checked
 * the command's key. A peer takes the host over at any moment and may then unmount. A rival may
 * remove keys before it, and never finish. The host rejoins as a new incarnation.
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
bool shown_to_drain; /* otherwise its preemption aborts nothing */

/* The slot. */
mtype = { LIVE, FENCING, RECOVERED };
mtype state = LIVE;
byte slot_number = 1;
bool named[PATHS] = { 1, 0 };

/* One command for each session that a path has had lately. */
typedef Command { byte value; byte incarnation; bool awaited; bool inside };
Command commands[PATHS * 2];
#define CURRENT(path) commands[2 * (path)]
#define OLD(path) commands[2 * (path) + 1]

/* The host. */
bool up[PATHS] = { 1, 0 };
bool established[PATHS] = { 1, 0 };
bool announced[PATHS] = { 1, 0 };
bool in_doubt[PATHS]; /* for all that the host knows, its old session has a write */
byte incarnation = 1, writes, losses, pending;
bool fenced;

inline clear(command) {
  command.value = 0; command.incarnation = 0; command.awaited = false; command.inside = false
}

inline abort(path) {
  if :: CURRENT(path).inside -> clear(CURRENT(path)) :: else fi;
  if :: OLD(path).inside -> clear(OLD(path)) :: else fi
}

/* The end of a preemption, whose key went some time before. */
inline finish_preemption(path) {
  if
  :: shown_to_drain -> abort(path)
  :: !shown_to_drain && GUARD(unproven_preemption_is_followed_by_reset) -> abort(0); abort(1)
  :: else
  fi
}

/* Logging in with the identity that the path had before ends what is still in the fabric. */
inline log_in(path) {
  if :: GUARD(login_ends_old_session) && !OLD(path).inside -> clear(OLD(path)) :: else fi
}

/* A read waits for the rest. */
#define OUTLASTED(path) (!OLD(path).inside || !GUARD(read_outlasts_old_sessions))

inline lose(path) {
  up[path] = false;
  if
  :: CURRENT(path).value ->
    in_doubt[path] = true;
    OLD(path).value = CURRENT(path).value;
    OLD(path).incarnation = CURRENT(path).incarnation;
    OLD(path).inside = CURRENT(path).inside;
    clear(CURRENT(path))
  :: else
  fi
}

/* A new registration may have brought a preempted key back. The code also asks for a witness, which
 * keeps a fenced host from reading; its writes are kept out without one. */
inline restore(path) {
  d_step { log_in(path) };
  if
  :: established[path] && GUARD(only_probe_a_used_path) ->
    d_step { fenced = key[path] != incarnation }
  :: else -> d_step { key[path] = incarnation; established[path] = true; announced[path] = false }
  fi;
  d_step { OUTLASTED(path) -> up[path] = !fenced; in_doubt[path] = in_doubt[path] && fenced }
}

#define MUST_NAME(path) (established[path] || in_doubt[path] && GUARD(path_is_named_until_dead))

inline beat() {
  d_step {
    state == LIVE && (up[0] || up[1]) ->
    named[0] = MUST_NAME(0); named[1] = MUST_NAME(1);
    announced[0] = established[0]; announced[1] = established[1]
  }
}

/* The host ends one path's session from the other, and may beat meanwhile. */
inline bury(path) {
  d_step {
    !fenced && in_doubt[path] && up[1 - path] && key[0] && key[1] ->
    key[path] = 0; established[path] = false; announced[path] = false
  };
  if :: beat() :: skip fi;
  d_step { finish_preemption(path); in_doubt[path] = false }
}

/* The host gives a path's key back to make room for others. Nothing is aborted, and no reset follows. */
inline shed(path) {
  d_step {
    !fenced && established[path] && up[1 - path] && key[1 - path] && losses < MAX_PATH_LOSSES &&
    (!CURRENT(path).value && !in_doubt[path] || !GUARD(spare_path_has_nothing_in_flight)) ->
    losses++; lose(path);
    in_doubt[path] = false; established[path] = false; announced[path] = false
  };
  if :: beat() :: skip fi;
  key[path] = 0
}

active proctype Host() {
  byte path;
  atomic { if :: shown_to_drain = true :: skip fi };
  do
  :: atomic { if :: path = 0 :: path = 1 fi };
     if
     :: atomic { !fenced && !up[path] } -> restore(path)
     :: bury(path)
     :: shed(path)
     :: beat()
     :: d_step { !fenced && !pending && writes < MAX_WRITES -> writes++; pending = writes }
     :: d_step {
          !fenced && pending && up[path] && !CURRENT(0).value && !CURRENT(1).value &&
          (announced[path] || !GUARD(path_is_announced_first)) &&
          (!in_doubt[0] && !in_doubt[1] || !GUARD(retry_waits_for_old_copy)) ->
          CURRENT(path).value = pending;
          CURRENT(path).incarnation = incarnation;
          CURRENT(path).awaited = true
        }
     :: d_step { up[path] && losses < MAX_PATH_LOSSES -> losses++; lose(path) }
     :: /* A crash and a restart, or a rejoin. The key comes before the slot. */
        d_step {
          state == RECOVERED && incarnation < MAX_INCARNATIONS ->
          lose(0); lose(1);
          established[0] = false; established[1] = false; announced[0] = false; announced[1] = false;
          in_doubt[0] = false; in_doubt[1] = false;
          incarnation++; pending = 0; fenced = false
        };
        restore(path);
        d_step { slot_number = incarnation; state = LIVE }
     :: skip
     fi
  od
}

active proctype Array() {
  byte place;
  do
  :: atomic {
       select (place : 0 .. 3);
       if
       :: commands[place].inside ->
         assert(commands[place].incarnation == slot_number && state != RECOVERED); /* P3 */
         assert(commands[place].value >= sector); /* an old copy never lands on a later write */
         sector = commands[place].value;
         pending = (commands[place].awaited -> 0 : pending);
         clear(commands[place])
       :: !commands[place].inside && commands[place].value && (!reserved || key[place / 2]) ->
         commands[place].inside = true
       :: else -> fenced = fenced || commands[place].awaited; clear(commands[place])
       fi;
       place = 0
     }
  od
}

active proctype Peer() {
  bool ended[PATHS];
  byte path;
  state = FENCING;
  do
  :: atomic { if :: key[0] -> path = 0 :: key[1] -> path = 1 fi; key[path] = 0 };
     if
     :: d_step { finish_preemption(path); ended[path] = true; path = 0 }
     :: d_step { path = 0 } /* that was the rival */
     fi
  :: !key[0] && !key[1] -> break
  od;
  if
  :: (named[0] && !ended[0] || named[1] && !ended[1]) && GUARD(reset_when_key_missing) ->
    d_step { abort(0); abort(1) }
  :: else
  fi;
  state = RECOVERED;
  d_step {
    peer_registered = GUARD(leave_key_at_unmount);
    reserved = peer_registered || key[0] || key[1]
  }
}
