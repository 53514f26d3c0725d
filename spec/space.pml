/* Regions, the zeroed pool, first writes, frees, replay by halves, and a reader with no lease.
 *
 * Two hosts, two files of one entry each, and one region of one block, so that every allocation
 * reuses the block. A takeover is one step here, because takeover.pml shows that nothing else can
 * interleave with it: the victim's commands are dead, and its claims are not yet free.
 */
#include "guards.h"

#define HOSTS 2
#define FILES 2
#define NOBODY HOSTS
#define me _pid
#define JOURNAL 4
#ifndef MAX_RECORDS
#define MAX_RECORDS 4
#endif
#ifndef MAX_TENURES
#define MAX_TENURES 3
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 1
#endif

/* A map entry; and a journal record, by what it makes of the entry. */
#define HOLE 0
#define LIVE 1
#define DISCARDED 2

/* The disk, with host 0 holding file 0 and the region at first.
 * The block holds zeros, or the data of file (block - 1). */
byte lease_owner[FILES] = { 0, 2 };
byte lease_tenure[FILES], reuse_count[FILES], page[FILES];
byte region_owner = 0, region_tenure = 1;
bool bit_on_disk, zeroed;
byte block, block_on_medium;
typedef Record { byte entry; byte file; byte file_tenure; byte region_tenure };
Record journal[HOSTS * JOURNAL];
byte written[HOSTS], durable[HOSTS];
#define AT(index) journal[me * JOURNAL + (index)]

/* The memory of whoever owns the file or the region; the disk's values while nobody does. */
byte entry[FILES];
bool used, ready = true;
bool may_free[FILES];
byte in_flight[HOSTS]; /* a data write that has yet to land */

/* Bounds, and what the checks need to know. */
byte records, tenures, crashes;
bool synced[FILES];
hidden byte i;

inline check() {
  assert((entry[0] != HOLE) + (entry[1] != HOLE) <= used); /* P2 */
  assert((entry[0] != HOLE) + (entry[1] != HOLE) >= used); /* no leak */
  for (i : 0 .. FILES - 1) {
    assert(entry[i] != LIVE || block == 0 || block == i + 1); /* P6 */
    assert(!synced[i] || entry[i] == LIVE && block == i + 1)  /* P1 */
  }
}
#define STEP(condition, effect) d_step { (condition) -> effect; check(); skip }

#define HOLDS(file) (lease_owner[file] == me)
#define OWNS_REGION (region_owner == me)
#define HAS_ROOM (records < MAX_RECORDS && written[me] < JOURNAL)
#define IS_DURABLE (durable[me] == written[me])

inline append(f, new_entry, with_region) {
  AT(written[me]).entry = new_entry;
  AT(written[me]).file = f;
  AT(written[me]).file_tenure = lease_tenure[f];
  AT(written[me]).region_tenure = (with_region -> region_tenure : 0);
  written[me]++;
  records++;
  entry[f] = new_entry;
  may_free[f] = false
}

inline empty_journal() {
  for (i : 0 .. JOURNAL - 1) {
    AT(i).entry = 0; AT(i).file = 0; AT(i).file_tenure = 0; AT(i).region_tenure = 0
  };
  written[me] = 0;
  durable[me] = 0
}

inline flush() { block_on_medium = block; durable[me] = written[me] }

inline leave_file(f) { lease_owner[f] = NOBODY; entry[f] = page[f]; may_free[f] = false }
inline leave_region(as_zeroed) {
  zeroed = as_zeroed; region_owner = NOBODY; used = bit_on_disk; ready = false
}

#define IS_CURRENT(owner, tenure, recorded) \
  (!GUARD(replay_checks_owner) || (owner) == me && (!GUARD(replay_checks_tenure) || (tenure) == (recorded)))

inline replay() {
  for (i : 0 .. written[me] - 1) {
    if
    :: IS_CURRENT(lease_owner[AT(i).file], lease_tenure[AT(i).file], AT(i).file_tenure) ->
      page[AT(i).file] = AT(i).entry
    :: else
    fi;
    if
    :: AT(i).region_tenure && IS_CURRENT(region_owner, region_tenure, AT(i).region_tenure) ->
      bit_on_disk = AT(i).entry == LIVE
    :: else
    fi
  };
  empty_journal();
  for (i : 0 .. FILES - 1) { if :: HOLDS(i) -> leave_file(i) :: else fi };
  if
  :: OWNS_REGION -> leave_region(!GUARD(dead_hosts_free_blocks_are_dirty))
  :: else
  fi;
  in_flight[me] = 0;
  block_on_medium = block
}

#define FILE_STEPS(f)                                                                              \
  :: STEP(lease_owner[f] == NOBODY && tenures < MAX_TENURES,                                       \
          lease_owner[f] = me; lease_tenure[f]++; tenures++; entry[f] = page[f])                   \
  /* A first write sends its record and its data together. */                                      \
  :: STEP(HOLDS(f) && entry[f] == HOLE && OWNS_REGION && ready && HAS_ROOM && !in_flight[me],      \
          append(f, LIVE, true); used = true; ready = false; in_flight[me] = f + 1)                \
  /* A write of a whole block can take a dirty one, and sends its record last. */                  \
  :: STEP(HOLDS(f) && entry[f] == HOLE && OWNS_REGION && !used && !ready && HAS_ROOM &&            \
          !in_flight[me], block = f + 1; if :: GUARD(filling_is_flushed) -> flush() :: else fi;    \
          append(f, LIVE, true); used = true)                                                      \
  /* An overwrite, and an fsync. */                                                                \
  :: STEP(HOLDS(f) && entry[f] == LIVE && !in_flight[me], in_flight[me] = f + 1)                   \
  :: STEP(HOLDS(f) && entry[f] == LIVE && block == f + 1, flush(); synced[f] = true)               \
  /* A discard; then the tidier publishes it, raises the count, and frees the block. */            \
  :: STEP(HOLDS(f) && entry[f] == LIVE && HAS_ROOM, append(f, DISCARDED, false); synced[f] = false) \
  :: STEP(HOLDS(f) && entry[f] == DISCARDED && !may_free[f] &&                                     \
          (page[f] != LIVE && IS_DURABLE || !GUARD(publish_before_free)) &&                        \
          (in_flight[me] != f + 1 || !GUARD(drain_before_free)),                                   \
          may_free[f] = true; reuse_count[f] = reuse_count[f] + GUARD(raise_reuse_count))          \
  :: STEP(HOLDS(f) && may_free[f] && OWNS_REGION && HAS_ROOM, append(f, HOLE, true); used = false) \
  /* A checkpoint, and a release. */                                                               \
  :: STEP(HOLDS(f) && page[f] != entry[f] && (IS_DURABLE || !GUARD(journal_before_page)),          \
          page[f] = entry[f])                                                                      \
  :: STEP(HOLDS(f) && (page[f] == entry[f] && IS_DURABLE || !GUARD(checkpoint_before_release)) &&  \
          (in_flight[me] != f + 1 || !GUARD(drain_before_release)), leave_file(f))

#define IS_CHECKPOINTED ((!HOLDS(0) || page[0] == entry[0]) && (!HOLDS(1) || page[1] == entry[1]) && \
                         (!OWNS_REGION || bit_on_disk == used))

active [HOSTS] proctype Host() {
  do
  FILE_STEPS(0)
  FILE_STEPS(1)
  :: STEP(in_flight[me], block = in_flight[me]; in_flight[me] = 0)
  :: STEP(true, flush())
  :: STEP(written[me] && (IS_CHECKPOINTED || !GUARD(checkpoint_before_tail)), empty_journal())

  :: STEP(region_owner == NOBODY && tenures < MAX_TENURES,
          region_owner = me; region_tenure++; tenures++; ready = zeroed && !used; zeroed = false)
  :: STEP(OWNS_REGION && !used && !ready,
          block = 0; ready = true; if :: GUARD(zeroing_is_flushed) -> flush() :: else fi)
  :: STEP(OWNS_REGION && bit_on_disk != used && (IS_DURABLE || !GUARD(journal_before_region)),
          bit_on_disk = used)
  :: STEP(OWNS_REGION && (IS_DURABLE || !GUARD(journal_before_region)),
          bit_on_disk = used; leave_region(ready))

  /* A crash. The array may lose its cache too: a suffix of the journal, and the block's data. */
  :: atomic {
       crashes < MAX_CRASHES -> crashes++;
       do :: written[me] > durable[me] -> written[me]-- :: break od;
       if :: block = block_on_medium :: skip fi;
       STEP(true, replay())
     }
  od
}

/* It reads file 0 from the last checkpoint, and starts again if the count has moved. */
active proctype Reader() {
  byte count, data;
  count = reuse_count[0];
  page[0] == LIVE;
  data = block;
  d_step { assert(reuse_count[0] != count || data != 2) } /* P6 */
}
