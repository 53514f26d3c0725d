# A slot names the paths that a recoverer must drain

**Result.** A host's slot names each path before that carries a change, so a recoverer knows which keys it must preempt. A path
that is down or on standby no longer makes a takeover reset the LUN. This holds.

## The problem

A recoverer may call its victim drained only if it has itself preempted the key of every path that can hold
a write. A key that is merely gone may have been removed by an abort that is still running.

[Each key used to carry the number of its host's paths](path-keys.md), and a recoverer that preempted fewer
reset the LUN. But a path on standby, or dead since the mount, never has a key. So on most arrays every
takeover reset the LUN for everybody. The same went for a path that its own host had preempted, long before.

The recoverer needs to tell "never there, or safely ended" from "taken away a moment ago".

## Options

Only the last was built. The others fell on paper.

| Where the recoverer learns it | Why not |
|---|---|
| From one key that all paths share | A host could no longer preempt one of its paths alone, so a lost write would wait for its own path again. |
| From keys that list the paths in use, changed by REGISTER(K, K') | The key of a path that is down cannot be changed. If path 2 joins while path 1 is down, and a first recoverer removes key 2 and dies, the second sees only key 1, which knows of no other path. |
| From the slot's history: "I am the first recoverer, so nobody came before me" | The victim removes keys too, when it buries a path, and may die during that abort. |
| From the order of removal: one key always goes first | The same objection, and that key's path may be the one that is buried. |
| From the generation in READ KEYS | Every login of every host moves it. |
| **From the slot, which names the paths** | Chosen. |

The slot has what the keys lack: the takeover begins with a compare-and-write that freezes it. A path that
is named in the frozen slot must be preempted. A path that is not named has carried no change, or has been
drained by its own host, and can never be named now.

## The rules

- A path carries no change until a heartbeat that was *begun after it got its key* has won. So this holds
  again for a path that has lost its key and registered anew. Otherwise a recoverer that had preempted
  that key once could miss its second life, if a rival removed that.
- The heartbeat itself may take any path, or a host whose only named path has died could never name
  another. That is safe, because a late copy compares with a slot that has changed.
- A path stays named until it has no key *and* its lost writes are dead. On an array whose preemption does
  not drain, a reset lies between the two.

`spec/paths.pml` has all three, with commands that wait inside the array and a rival that removes keys and
never finishes. It went from 32,198 states to 1,094,718, and fails without either guard.

## What it costs

Two bytes in the slot, and no command. A path that comes up waits for the next heartbeat, at most a second,
before it carries writes. That is felt only if no other path works. Waking the heartbeat would save that
second, but needs a call from the device up into the cluster, and was left out.

| Scenario, on an array with SCST's habits | Before | Now |
|---|---|---|
| The victim's second path is on standby | The victim was never recovered | Recovered, with 0 resets |
| The victim buried its second path 3 s before it died | The same | Recovered, with 0 resets |

A host that dies within a second of burying a path still costs a reset, as it must.
