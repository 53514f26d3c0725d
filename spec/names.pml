/* Names: the inode commits, the bucket entry is a lock and a hint, and hosts die at any step.
 *
 * The directories OLD and NEW have the names X and Y. Each of three hosts does one thing: rename NEW
 * over X, remove OLD, create CHILD as Z inside OLD, or look X up. A fourth only settles what the dead
 * left locked, as a sweep does.
 */
#include "guards.h"

#define HOSTS 4
#define SWEEPER 3
#define NOBODY HOSTS
#define me _pid
#define MAX_DEATHS 2

#define NONE 0
#define OLD 1
#define NEW 2
#define CHILD 3
#define X 1
#define Y 2
#define Z 3

/* The disk: each inode's name, each name's entry, and OLD's lease. */
byte name_of[4] = { 0, 1, 2, 0 };
byte file[4] = { 0, 1, 2, 0 };
byte incoming[4];
byte holder[4] = NOBODY;
byte lease = NOBODY;
byte version_of_x;

bool dead[HOSTS];
byte deaths;
bool removed; /* someone has removed OLD, so X may be missing */

#define HAS_ENDED(host) ((host) == NOBODY || dead[(host) % HOSTS])
#define RESOLVES(name) (name_of[incoming[name]] == name -> incoming[name] : \
                        (name_of[file[name]] == name -> file[name] : NONE))

inline check() {
  assert(name_of[CHILD] != Z || RESOLVES(X) == OLD); /* no file is in a directory that is gone */
  assert(name_of[CHILD] != Z || RESOLVES(Z) == CHILD);
  assert(RESOLVES(X) == NEW || RESOLVES(Y) == NEW);  /* a rename loses nothing */
  assert(name_of[OLD] != X || RESOLVES(X) == OLD || holder[X] != NOBODY) /* nor forgets anything */
}

/* One read or one compare-and-write. A dead host takes no further step. */
#define STEP(effect) d_step { !dead[me] -> effect; check(); skip }
#define WHEN(condition, effect) d_step { !dead[me] && (condition) -> effect; check(); skip }

inline unlock(name) {
  STEP(winner = RESOLVES(name));
  if
  :: winner != file[name] && name_of[file[name]] == name && GUARD(settle_unlinks_the_outranked) ->
    STEP(name_of[file[name]] = NONE)
  :: else
  fi;
  STEP(file[name] = winner; incoming[name] = NONE; holder[name] = NOBODY; winner = 0;
       version_of_x = version_of_x + (name == X))
}

inline lock(name, newcomer) {
  do
  :: WHEN(holder[name] == NOBODY || !GUARD(name_lock_excludes),
          holder[name] = me; incoming[name] = newcomer; version_of_x = version_of_x + (name == X));
     break
  :: WHEN(holder[name] != NOBODY && HAS_ENDED(holder[name]), holder[name] = me); unlock(name)
  od;
  skip
}

/* Take the lease, then look for names, and wait for one that is locked. `ok` says that OLD may go. */
inline hold_for_removal() {
  WHEN(HAS_ENDED(lease), lease = me);
  STEP(was_locked = holder[Z] != NOBODY);
  STEP(ok = RESOLVES(Z) == NONE);
  if
  :: ok && was_locked && GUARD(rmdir_sees_locked_names) ->
    if
    :: WHEN(holder[Z] == NOBODY, skip)
    :: WHEN(holder[Z] != NOBODY && HAS_ENDED(holder[Z]), holder[Z] = me); unlock(Z)
    fi;
    STEP(ok = RESOLVES(Z) == NONE)
  :: else
  fi;
  was_locked = false
}

inline rename_over() {
  hold_for_removal();
  if
  :: ok ->
    lock(X, NEW); lock(Y, NONE);
    STEP(ok = RESOLVES(Y) == NEW);
    if :: ok -> STEP(name_of[NEW] = X) :: else fi;
    unlock(X); unlock(Y)
  :: else
  fi;
  STEP(lease = NOBODY)
}

inline remove() {
  hold_for_removal();
  if
  :: ok ->
    lock(X, NONE);
    STEP(ok = RESOLVES(X) == OLD);
    if :: ok -> STEP(name_of[OLD] = NONE; removed = true) :: else fi;
    unlock(X)
  :: else
  fi;
  STEP(lease = NOBODY)
}

/* Lock the name, then look at the lease. Wait for a remover with the name unlocked, since it may be
 * waiting for that. A dead holder may have replaced OLD and not said so. */
inline create() {
  do
  :: lock(Z, CHILD);
     STEP(ok = HAS_ENDED(lease) || !GUARD(create_waits_for_rmdir));
     if :: ok -> break :: else -> unlock(Z); WHEN(HAS_ENDED(lease), skip) fi
  od;
  if
  :: GUARD(create_resolves_its_directory) -> STEP(ok = RESOLVES(X) == OLD)
  :: else -> STEP(ok = name_of[OLD] == X)
  fi;
  if :: ok -> STEP(name_of[CHILD] = Z) :: else fi;
  unlock(Z)
}

/* With no lock: the entry, the settled inode, the incoming inode, and again if it led nowhere. */
inline look_up() {
  do
  :: STEP(first = file[X]; winner = incoming[X]; seen = version_of_x);
     if
     :: GUARD(lookup_reads_the_old_file_first) ->
       STEP(ok = name_of[first] == X); STEP(ok = ok || name_of[winner] == X)
     :: else ->
       STEP(ok = name_of[winner] == X); STEP(ok = ok || name_of[first] == X)
     fi;
     if
     :: ok -> break
     :: !ok && GUARD(lookup_tries_again) && seen != version_of_x
     :: else -> assert(removed); break /* a name that is being replaced is never missing */
     fi
  od
}

active [HOSTS] proctype Host() {
  byte winner, first, seen;
  bool ok, was_locked;
  if
  :: me == 0 -> rename_over()
  :: me == 1 -> if :: remove() :: look_up() fi
  :: me == 2 -> if :: create() :: rename_over() fi
  :: me == SWEEPER -> lock(X, NONE); unlock(X)
  fi
}

active proctype Reaper() {
  do
  :: atomic {
       deaths < MAX_DEATHS -> deaths++;
       if :: dead[0] = true :: dead[1] = true :: dead[2] = true :: dead[3] = true fi
     }
  od
}
