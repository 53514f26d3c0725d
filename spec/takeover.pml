/* Slots, device fencing, replaceable recoverers and journal replay, over a volatile cache.
 *
 * Three hosts share one claimed object, which stands for any image or region. It has two pages,
 * and one journal record changes both, so half a history shows as pages that differ.
 *
 * Nothing here says when a host is stale: anyone may take anyone over at any moment. A crash, a
 * pause and a stalled queue are all the same thing, a process that is not scheduled.
 */
#include "guards.h"

#define HOSTS 3
#define NOBODY HOSTS
#define me _pid
#ifndef MAX_CHANGES
#define MAX_CHANGES 2
#endif
#ifndef MAX_TAKEOVERS
#define MAX_TAKEOVERS 3
#endif
#ifndef MAX_YIELDS
#define MAX_YIELDS 1
#endif
#ifndef MAX_POWER_LOSSES
#define MAX_POWER_LOSSES 1
#endif

/* Records that only compare-and-write changes. They are durable at once. */
mtype = { LIVE, FENCING, RECOVERED };
mtype state[HOSTS] = LIVE;
byte recoverer[HOSTS] = NOBODY;
bool drained[HOSTS];
byte owner = 0;
byte tenure = 1;

/* Sectors that plain writes change. A journal holds one record: its tenure and its value. */
#define PAGE_A 0
#define PAGE_B 1
#define JOURNAL(host) (2 + host)
#define SECTORS (2 + HOSTS)
#define RECORD(tenure, value) ((tenure) * 8 + (value))
#define TENURE_OF(record) ((record) / 8)
#define VALUE_OF(record) ((record) % 8)
byte cache[SECTORS];
byte medium[SECTORS];

/* The array checks a command's path when it accepts the command, and runs it any time later. */
bool registered[HOSTS] = true;
bool accepted[HOSTS];

/* Each host's Device remembers its writes, plus one, until it has flushed them. */
byte unflushed[HOSTS * SECTORS];
bool cache_was_lost[HOSTS];

/* Bounds, and what the checks need to know. */
byte changes, takeovers, yields, power_losses, synced;
hidden byte i;

#define CLAIMABLE (owner == NOBODY || state[owner] == RECOVERED || \
                   (!GUARD(claim_waits_for_recovery) && state[owner] == FENCING))

inline resend_lost_writes() {
  if
  :: cache_was_lost[me] && GUARD(resend_after_cache_loss) ->
    for (i : 0 .. SECTORS - 1) {
      cache[i] = (unflushed[me * SECTORS + i] -> unflushed[me * SECTORS + i] - 1 : cache[i])
    }
  :: else
  fi;
  cache_was_lost[me] = false
}

/* A command whose delay changes nothing: a read or a flush. */
#define QUICK(effect) d_step { registered[me] -> resend_lost_writes(); effect; skip }

/* A command that may land late. If it is refused or aborted, the host goes no further. */
#define SLOW(effect)                                \
  d_step { registered[me] -> accepted[me] = true }; \
  d_step { accepted[me] -> accepted[me] = false; resend_lost_writes(); effect; skip }

inline store(sector, value) {
  assert(state[me] != RECOVERED); /* P3 */
  cache[sector] = value;
  unflushed[me * SECTORS + sector] = value + 1
}

inline destage() {
  for (i : 0 .. SECTORS - 1) { medium[i] = cache[i]; unflushed[me * SECTORS + i] = 0 }
}

#define WRITE(sector, value) SLOW(store(sector, value))
#define FLUSH QUICK(destage())

/* Steps 1 and 2, on a victim or on a stale recoverer. A host's one key stands for those of all the
 * paths that its slot names, and a preemption includes the reset that an unproven array needs:
 * paths.pml has both. */
inline fence(host) {
  if
  :: drained[host]
  :: else ->
    SLOW(won = state[host] == LIVE;
         recoverer[host] = (won -> me : recoverer[host]);
         state[host] = (won -> FENCING : state[host]); won = false);
    if
    :: GUARD(preempt_victim) ->
      QUICK(won = registered[host]; registered[host] = false);
      if
      :: won -> d_step { accepted[host] = false; won = false }
      :: !won && GUARD(reset_when_key_missing) -> QUICK(accepted[host] = false)
      :: else
      fi
    :: else
    fi;
    SLOW(drained[host] = true)
  fi
}

#define OPEN_THE_JOB recoverer[victim] = (recoverer[victim] == me -> NOBODY : recoverer[victim])

/* A write of the replay is stuck. The recoverer gives the job up, and nobody fences it. */
inline yield() {
  d_step { registered[me] -> accepted[me] = true };
  if
  :: GUARD(yield_waits_for_its_write) ->
    if /* It ends the session, which the write may or may not beat. */
    :: d_step { accepted[me] -> accepted[me] = false; resend_lost_writes(); store(PAGE_A, VALUE_OF(value)) }
    :: accepted[me] = false
    fi;
    if :: GUARD(flush_before_yield) -> FLUSH :: else fi;
    SLOW(OPEN_THE_JOB);
    FLUSH /* as it may at any later time */
  :: else ->
    QUICK(OPEN_THE_JOB);
    d_step { accepted[me] -> accepted[me] = false; store(PAGE_A, VALUE_OF(value)) }
  fi;
  value = 0
}

inline replay() {
  if :: GUARD(flush_before_replay) -> FLUSH :: else fi;
  QUICK(value = cache[JOURNAL(victim)]);
  QUICK(won = value != 0 &&
              (owner == victim && tenure == TENURE_OF(value) || !GUARD(replay_checks_tenure)));
  if
  :: d_step { won && yields < MAX_YIELDS -> won = false; yields++ }; yield()
  :: true ->
    if
    :: won -> won = false; WRITE(PAGE_A, VALUE_OF(value)); WRITE(PAGE_B, VALUE_OF(value))
    :: else
    fi;
    if :: GUARD(flush_after_replay) -> FLUSH :: else fi;
    SLOW(state[victim] = (recoverer[victim] == me -> RECOVERED : state[victim]); value = 0)
  fi
}

inline take_over() {
  fence(victim);
  QUICK(previous = recoverer[victim]);
  if
  :: previous != me ->
    if :: previous != NOBODY && GUARD(fence_stale_recoverer) -> fence(previous) :: else fi;
    SLOW(won = state[victim] == FENCING && recoverer[victim] == previous;
         recoverer[victim] = (won -> me : recoverer[victim]))
  :: else -> won = state[victim] == FENCING
  fi;
  if :: won -> won = false; replay() :: else fi;
  d_step { victim = 0; previous = 0 }
}

inline claim() {
  SLOW(won = CLAIMABLE; owner = (won -> me : owner); tenure = tenure + won;
       held = (won -> tenure : 0); won = false);
  if
  :: held -> QUICK(assert(cache[PAGE_A] == cache[PAGE_B]); /* no half history */
                   assert(cache[PAGE_A] >= synced))        /* P1 */
  :: else
  fi
}

/* A change and its fsync, then a checkpoint, and perhaps a release. */
inline change() {
  WRITE(JOURNAL(me), RECORD(held, value));
  if
  :: GUARD(flush_journal_before_checkpoint) -> QUICK(destage(); synced = value)
  :: else
  fi;
  WRITE(PAGE_A, value);
  WRITE(PAGE_B, value);
  if :: GUARD(flush_pages_before_tail) -> FLUSH :: else fi;
  if :: GUARD(advance_tail_before_release) -> WRITE(JOURNAL(me), 0) :: else fi;
  FLUSH;
  SLOW(owner = (owner == me -> NOBODY : owner); held = 0; value = 0)
}

active [HOSTS] proctype Host() {
  byte held = (_pid == 0), value, victim, previous;
  bool won;
  do
  :: d_step { held && changes < MAX_CHANGES -> changes++; value = changes }; change()
  :: !held && me != 0 && tenure <= MAX_CHANGES && CLAIMABLE -> claim()
  :: atomic {
       takeovers < MAX_TAKEOVERS && me != 0 ->
       if
       :: state[0] != RECOVERED -> victim = 0
       :: state[3 - me] != RECOVERED -> victim = 3 - me
       :: else -> goto done
       fi;
       takeovers++
     };
     take_over()
  od;
done:
}

/* Any of the cached sectors may have reached the medium first. */
active proctype PowerLoss() {
  byte sector;
  do
  :: atomic {
       power_losses < MAX_POWER_LOSSES -> power_losses++;
       for (sector : 0 .. SECTORS - 1) {
         if :: medium[sector] = cache[sector] :: cache[sector] = medium[sector] fi
       };
       for (sector : 0 .. HOSTS - 1) { cache_was_lost[sector] = true };
       sector = 0
     }
  od
}
