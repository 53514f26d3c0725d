# The memory of exports

**Result.** The guests on one thread share 16 MiB for their running requests and copies. Each may hold as much as is left, and 128 KiB in any case.
The rest waits in the rings. 125 guests that wait out a stall take under 200 MiB, where they took up to 3.5 GiB.

**The problem.** Each guest could have 256 requests or 32 MiB running on each thread, and nothing bounded the sum. Data is copied if the guest's memory is not sealed, as with huge
pages, and for every guest on a host with swap. Even with no copy, a request has up to 4 KiB of coroutines, and each queue kept a spare chain for every request of its deepest moment.

## Options

| Option | Verdict |
|---|---|
| A smaller bound for each guest | A share that suits 125 starves one that is alone. |
| A `FairRoom` for each thread | A few guests whose writes wait for space would hold all of it, and stop the rest. It would need the mount's setting aside too. |
| As much as is left, and one request in any case | Nobody waits for another guest. But one request can have 31 MiB. |
| **The same, and a request that does not fit goes in pieces** | Chosen, and the only one built. |

One guest alone comes to rest at 8 MiB, which is as much as an image may have in flight, and n guests at 16 / (n + 1) each. A ring is read only if a request
like the last would fit, so pieces are rare: they come of requests over 4 MiB, or of a share that is smaller than one request. At worst some guests hold the 16 MiB through a stall
and the others then take their 128 KiB: 32 MiB for a thread that has all 125, and up to 8 of idle buffers.

## Before and after

The peak in MiB, with four workers, in `tests/guests/test_many_guests.py`. The target is 384.

| 125 guests wait out stalls | Before | After |
|---|---|---|
| Sealed memory | 386 | 158 |
| Unsealed memory, or swap | 3,412 and 3,632 | 184 and 199 |
| 20 guests whose copies wait for space, on one thread | 682 | 60 |

## An idle host

With 125 guests that had never been busy, it took 0.3% of a core with the mount, and under 0.5% with exports, with swap or without. After a load, `./dev bench footprint` showed 1.2 to 2.4% with exports.
There were two causes, and mending either alone left over 1.2%. Each thread that had ever interrupted a guest had a watchdog, which woke 20 times a second for good: it now sleeps after a quiet second.
And the pool measured all queues every 20 ms while their peaks faded: it now does so every 200 ms while none has a request. The seconds after a load then take 0.8 to 1.0%, on an overloaded machine.

## The price

Beside guests that are stuck with a thread's memory, a neighbour has 128 KiB at a time: 32 small requests, or 16 that are copied. The pieces of a request go one after the other, each
counts as a request in `atsfs top`, and a first write in pieces waits for zeros. Rates were compared only on an overloaded machine, whose noise was greater than any difference.
