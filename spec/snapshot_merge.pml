/* A newer version is merged down into an older one, under readers that take no lease.
 *
 * One page of one MiB. The newer version has just got it, and the older may have other data there, or lack it.
 * Each version is in a leaf of its own. A write that is cut off ruins the page.
 * The snapshot that seals the newer may be deleted at any time, and a guest then overwrites the page.
 * Or it becomes clonable, and a clone reads through leaves of any age and checks nothing.
 *
 * The holder may die twice, at any step. A peer replays its journal, takes the lease, and begins again.
 */
#include "guards.h"

#define GOOD 1
#define NEWER 2
#define WRONG 3

/* The disk. Readers go by the leaves alone, as in a background turn. */
byte old_block = WRONG, new_block = GOOD, tenure, reuse_count;
bool journal_old_has, journal_new_has = true, leaf_old_has, leaf_new_has, is_freed, reader_mark;
byte content = GOOD;
bool is_sealed = true, is_clonable;

/* The holder. */
bool is_filling, is_pinned;
byte deaths;

#define MAY_DIE if :: deaths < 2 -> deaths++; goto take_over :: true fi
#define READ(old_has, new_has) (new_has -> new_block : (old_has -> old_block : WRONG))

inline checkpoint() {
  if
  :: leaf_old_has = journal_old_has; leaf_new_has = journal_new_has
  :: leaf_new_has = journal_new_has; leaf_old_has = journal_old_has
  fi
}

inline hide() {
  MAY_DIE; checkpoint();
  MAY_DIE; atomic { reuse_count++; saw_a_reader = reader_mark }
  !saw_a_reader || !GUARD(no_merge_under_a_reader_lease)
}

active proctype holder() {
  bool saw_a_reader, has_widened;
  byte copy;
  /* The page came to the newer version by a fill from the older, or by a guest's write. */
  atomic {
    if
    :: journal_old_has = true; leaf_old_has = true; old_block = GOOD
    :: journal_old_has = true; leaf_old_has = true; leaf_new_has = true
    :: leaf_new_has = true
    fi;
    run reader(); run commands()
  }
  goto begin;
take_over:
  is_filling = false;
  checkpoint();
  tenure++;
begin:
  if
  :: journal_new_has ->
     if :: GUARD(merge_down_follows_a_hide) -> hide() :: else fi;
     atomic { is_sealed && !is_pinned -> is_filling = true }
     copy = new_block;
     old_block = WRONG;
     MAY_DIE; old_block = copy;
     MAY_DIE; atomic { has_widened = !journal_old_has; journal_old_has = true; is_filling = false }
     if :: has_widened && GUARD(wider_mask_is_hidden_before_a_shed) -> hide() :: else fi;
     MAY_DIE;
     atomic {
       (is_sealed || !GUARD(merged_version_stays_sealed)) &&
           (!is_pinned || !GUARD(shed_looks_at_the_viewers_again));
       journal_new_has = false
     }
  :: else
  fi;
  if :: GUARD(drop_follows_a_hide) -> hide() :: else fi;
  atomic { !journal_new_has -> is_freed = true; new_block = WRONG }
  assert(READ(journal_old_has, journal_new_has) == content) /* P1 */
}

proctype commands() {
  if
  :: atomic { !reader_mark -> is_sealed = false; reuse_count++; tenure++ }
     atomic {
       !reader_mark; content = NEWER;
       if
       :: is_freed -> old_block = NEWER
       :: else -> new_block = NEWER; journal_new_has = true; leaf_new_has = true
       fi;
       tenure++
     }
  :: is_pinned = true; !is_filling; checkpoint(); is_clonable = true
  fi
}

inline read_page() {
  if
  :: saw_old = leaf_old_has; saw_new = leaf_new_has
  :: saw_new = leaf_new_has; saw_old = leaf_old_has
  fi;
  found = READ(saw_old, saw_new)
}

proctype reader() {
  byte count_then, tenure_then, found;
  bool saw_old, saw_new;
  if
  :: /* A reader lease may overlap a background turn, and checks nothing afterwards. */
     reader_mark = true;
     read_page();
     assert(found == content)
  :: is_clonable -> read_page(); assert(found == GOOD)
  :: atomic { count_then = reuse_count; tenure_then = tenure }
     read_page();
     atomic {
       reuse_count == count_then && tenure == tenure_then;
       assert(found == content) /* P6 and P11 */
     }
  fi
}
