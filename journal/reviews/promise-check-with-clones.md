# The promises, checked with clones, early answers and suspensions

**No lab lost data or gave a wrong answer.** Of 26 labs, 23 were green, and the three red ones are explained below. Two known issues are new, D115 and D116.
A model that wrote none of the code ran the check, and the explanations are model-labelled. The machine's load was 50 to 130 on 32 cores.

## What is newly promised since 3b9bbe59

| Promise | How it was checked |
|---|---|
| A clone begins with just what its snapshot holds, and has its name only once it is whole | Busy and migrating images share templates, two deep. Four more images are cloned anew every few seconds, and each such line is judged as one file. |
| Nothing done to a template changes its clones | Templates are overwritten, rolled back and deleted under their running clones. |
| A flattening changes no byte of a clone or its snapshots, through migrations, restarts and takeovers | Running and stopped clones are flattened, from any host. Only those that a command waited for were seen to end. |
| A first write that was answered early is as safe as any | The old judges, with snapshots taken throughout. In most labs 63 to 79% of the busy guests' writes were the first of their page since a snapshot. |
| Series of writes of part of a page, and workers' own flushes, lose nothing | New series of 208 to 6,656 bytes. An array with no cache and no FUA. Three to six eager workers on two or three sessions. |
| A suspended host comes back with no error, or is taken over safely | A new lab, `racks`: three to five of ten hosts go silent, and one is needed. Then a second is needed, also just as it returns, or restarts, or the array loses power. |
| P3: a write may vouch for one fsync within 50 ms | Clients fsync 0 to 1.5 s after a write. The judge kept the old, stricter rule, and no fsync broke it. So the exception itself was never seen. |

Not checked: the sharing of keys on a LUN with a limit, TPM state, tickets of saved memory, `--boot`, libvirt's probe, dated rights, the repair of clones, and lost pages.
A failed clone, flattening or deletion is excused near any harmful fault, so that judge is weak.

## The runs

All seeds were drawn at random. A star marks no cache and no FUA. All but the whole seed and the fleet had clones and snapshots.

| Build | Green | Red |
|---|---|---|
| 9cb7e92 with work in progress, to try the checker | busy 6310948 and 1907042\*; moves 6059857; mixed 5876008\*; racks 1319041 | racks 6177378\* |
| 5f95aa94 | 7791472 whole, which is five labs; busy 2631133; moves 7081462\*; mixed 9452153 | racks 5420964 |
| 1339a099, with a small change to `guest_commands.cc` | fleet 2522831; busy 5738384\*; moves 2506472; racks 5587168\* | |
| 8633171 | busy 2332020 and 9062009\*; moves 3400712\*; a full volume 3585931; paths 7933965\*; racks 6706106\* | racks 9196161 |

That is 1.2 million calls and 5.5 million requests of busy guests, under 2,015 faults. They had 396 clones of lines, 474 deleted templates, 168 orders to flatten, 1,481 judged snapshots,
353 migrations, and 123 suspensions that their hosts outlived. Both new sabotages were caught: a page missing from each template (5384619), and the eviction of a host that nobody needed (7168348).

## The red labs

**6177378: a paused host that held nobody's guest was taken over, and its own guests got 35 errors.** This one is the product's.
The array's log shows that h0 won the lease of h1's stopped image 10 ms before it was paused. No client on h0 asked for that lease, so it was a tidier's turn.
h1's guest then started, and so needed h0. That is D115.

The rest were the checker's, which did not know of suspensions. Each record was judged again after the change, and none was run again. Nobody else has reviewed these changes.

- **6177378 and 5420964: handles worked after a takeover.** Three times a suspended host's daemon restarted, and the judge took the peer's mark in its slot for a takeover.
  That peer's log has `suspending`, and only the host's own has `fencing`. The judge now reads those lines. From the start it also forgot marks that the host's own heartbeat followed.
- **9196161: 353,021 writes landed under drained keys.** A suspended host registers its old keys again. Each of those writes was *sent* after that, by a life that won a later heartbeat.
  With only such writes exempt the lab is green, and none of its 372 truly late writes landed. A new judge also forbids any write of a life after its recovery, even where only a reset drains.
- **5420964: keys changed at rest.** The janitor removed the key that `format` had left 15 s before. Making the templates had put the time of rest there. This alarm still stands.

## Flattening is slow on sparse, deep clones

Clones of 3 TiB with 8 MiB of data in four places took 1 to 92 s. Alone on one host, at a load of 100, one took 1.1 s at depth 1, and 9.1 and 9.7 s at depth 5.
During a slow one its host made about 2,000 reads a second and hardly any writes, so the time probably goes into walking the maps. That is D116.

## The allowances for suspensions are too wide

This verdict is model-labelled, by another reader. The checker could miss a takeover that its victim wrongly overwrote with a heartbeat, one that was cut short before it was logged,
and writes during a replay whose takeover skipped its preemption. It counts suspensions and does not judge them. It should record the slots' states, end a host's return
when it is fenced, and require eight hosts and half a grace of silence.
