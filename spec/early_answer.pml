/* A first write in one round trip: what the early answer adds to first_write.pml.
 *
 * A promise, with the data's checksum, goes out beside the data. The guest is answered when both are back.
 * The ordinary record follows, and closes the promise.
 */
#define EARLY true
#define MAY_OVERWRITE (written >= own_record || !GUARD(change_is_sent_after_the_own))
#define MAY_ANSWER_EARLY (marks == marks_then || !GUARD(tail_passes_no_open_promise))
#define KEPT(record) (GUARD(replay_reads_promises) && (record == seen || !GUARD(replay_compares_the_data)))
#define READS_PROMISES GUARD(peer_reads_promises)
#define READER_SEES(record) (record == page || !GUARD(peer_compares_the_data))
#define READS_ON GUARD(peer_reads_on_after_a_mismatch)
#define WITHDRAWS_A_PROMISE GUARD(failed_promise_is_withdrawn)
/* A compare-and-write of each sector over itself fails after any misread, and the replay reads again. */
#define MAY_MISREAD (!GUARD(broken_promise_is_proved))

#include "first_write.pml"
