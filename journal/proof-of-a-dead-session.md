# What proves that an old session is dead

**Result.** A new login does not prove that the old session's writes are dead. We take a read of one sector, under the key and on
the new session, as the proof. This holds.

## The problem

A lost write may be sent again only when its first copy cannot land. We took a new login under the same name
and ISID as proof. An outside trial on SCST showed 4 to 14 of 16 old writes landing after that login, and
after TEST UNIT READY. Its source says why: it answers both at once, so as not to look dead, and holds every
other command until the old session has drained.

The same trial found that for some 35 ms more the path's key still belongs to the old session. READ KEYS
lists it, REGISTER(K, K) conflicts, and REGISTER(0, K) answers GOOD and changes nothing. atsfs took the
conflict for a takeover, and fenced itself.

## Which proof

The simulated array now has three kinds of login (`--login-wait`). We have not run SCST ourselves: the second
kind follows its source and that trial, and the third is the meanest that we think an array could be.

| Proof | The login waits | All but TEST UNIT READY wait | Only reads and writes wait |
|---|---|---|---|
| The login | holds | **fails** | **fails** |
| INQUIRY, as in the trial's prototype, or a probe of the key | holds | holds | **fails** |
| A read of one sector, under the key | holds | holds | holds |

The failures are those of the tests `LateLogin.*` with the guards `login_proves_nothing` and
`read_outlasts_old_sessions` removed.

INQUIRY is a poor witness in principle too: SAM lets a target put it at the head of the queue, and it needs no
medium. The read rests on something that every array must get right, or lose the data of any initiator that
resends after a login. And since it is the *last* step of bringing a path up, the proof is really all of them
together, and holds wherever any one does. It has to come after the registration, because a read that the
reservation refuses has waited for nothing.

ABORT TASK SET was not tried: SCST applies it to the new session alone. Preempting one's own key would leave a
host with one path without a key, and trap it in the rule that only a witness lets a path register again.

An array that orders only *overlapping* commands would pass our read of sector 0 ahead of the old writes.
`qualify` races this very proof against a stream of writes elsewhere, and refuses such an array if it sees one
land late.

## The key

The rule is now that READ KEYS says whether a key is gone. While the key is listed the path probes
it again and again, on the same session, since a new login would start a new handover. After 3 s it gives up and
counts the key as gone. A new registration is probed in the same way, and made again if the key is not listed.

## What it costs

One READ and one READ KEYS for each login, and one REGISTER more for each new registration. A lost write on the only path waits for
that READ. With timed fencing, a write that was lost on a port which then stays on standby waits for that
port, where a login used to be enough.

## What else the meaner array broke

Each has a test in `src/device/sessions_test.cc`, and a row in [bugs.md](reviews/bugs.md). One was found only by the
random mix: an array that puts a conflict ahead of its notices never let a joiner hear the notice of its own
login, so the joiner logged in for ever. That was one seed in ten. We had expected this habit to be harmless
once a probe understood the conflict.
