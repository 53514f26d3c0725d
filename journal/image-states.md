# An open file as a state machine

**Result.** An open file is in one of eight states, and one object changes its lease, under a lock that is never held across a
long wait. That removed three workarounds, and made the code longer. This holds.

## The problem

`Image` was one class in four files. What it might do next followed from a phase, four flags, an error code, three
gates, two semaphores and the lease. One of the semaphores, `transition_`, was held for the whole of taking or
releasing a lease, and each of those can wait for a long time: a take for another host, and a release for a write that waits for space.
Three bugs came of something queueing behind such a wait, and each got a way round the semaphore:

- a read behind a release that waited for space (`held_read_skips_the_release`);
- the tidier behind a release that waited for the tidier's own frees (`may_be_releasing`, `is_release_starved`);
- a read behind a write that waited for another host (`await_reopening`, and a gate just for that).

Worker threads and snapshots both need to stop an image's requests, and would have added two more.

## The options

**One task for each image, with a queue of orders.** It is the plainest meaning of "one owner". But there are ten kinds of
order, each with its own result, and the task would have to interleave a contest, a wait for changes and the orders that may overtake
them. That is a scheduler, written by hand. It was sketched and not built.

**One object, whose lock is never held across a long wait.** `LeaseHolder` takes a lease in *attempts*, each a read and a CAW, and
the one who asked sleeps between them. A release first moves to the state `finishing`, and waits for the changes there,
with no lock. Whatever holds the lock now waits only for the array, so anybody may simply queue for it, and the three
ways round it are gone. This was built.

`finishing` has to be a state and not only a wait. Otherwise a write that arrived meanwhile would find the lease still held, and a busy
writer could put off a handoff for ever. So there is no move from `finishing` back to `writing`.

## What came out

| | |
|---|---|
| `image_state.h` | eight states, the moves between them, and what each admits. Every move is asserted. |
| `Admission` | the fast path's one question, and the barrier |
| `LeaseHolder` | the only code that touches the `Lease` |
| `Contest` | when a request gives up waiting for another host |
| `Views` | reading with no lease. Its loads take no lock now: each draws a ticket, and the latest wins. |
| `TidyTurn` | the tidier's turn, and when it gives way |
| `Image` | what each request of a user needs |

Of the flags, `tidying_` turned out to be true exactly while the lease was a background one, and
`release_awaits_changes_` is `finishing`. `orphan_` and the error code became a `Condition`.

Requests for a lease that is held elsewhere still wait in a line, so that 64 queued writes poll the array once and not 64
times. Only those that need a new lease are in it.

## The wrong guess

We expected it to get smaller. It did not: 741 lines became about 1,050, in five headers where there was one. The state table, and
each class's own declarations and invariants, are more than the special cases that went. The fast path is as it was: no
command, and no coroutine, between a request and its `Pass`.

The guards for the three bugs still exist, in the new places, and each still breaks its promise when it is removed.
