# A second reading of what damage excuses in the simulation

These verdicts are model-labelled. The reader did not write [the changes](../bugs/damage-excused-too-much.md). They do not touch the simulated array.

| Check | Change | Verdict |
|---|---|---|
| Slow requests | Nearly any damage excused all. Now a request must overlap damage to its lease, to a region if it may need space, or to its host's slot if that is unreadable. | Stricter in seeds. Damage to any region still excuses every write. |
| A refusal that blames a silent host | Only damage to that host's slot excuses it. | Stricter in seeds. |
| Resets | Any number were excused. Now only the mender's are: one, one more beside a takeover, and as many again for each fault or death. | Stricter in seeds. The one beside a takeover was added after a red seed, and is still within the old excuse. |
| These three, in scenarios | The excuse ended six or seven graces after the strike. Now it lasts as long as the damage. | Stricter until then, and wider after that. Only a scenario's own waits now bound a slow mending. Seeds never had that bound. |
| Witnesses of a destroyed slot | A peer counted after two heartbeats. Now it counts once the array has shown it that slot in a read of several. The owner counts too. | Stricter on the whole, but not in every case: see below. |
| `fit_array` | The LUN grows until the format accepts it. | As strict for every seed that could be formatted. A format that wrongly refused a tight LUN would no longer fail a seed, since the growth has no bound. |
| Saved layouts | A snapshot's hold may grow. | As strict. Its shelf saves each record's size. Real daemons took over from versions 16 and 19, with a guest. |
| A mended lock record and a host long away | An expected failure became a plain test. | Stricter. It also checks the refusal's words, and that `host forget` ends the hold. |
| Two new scenarios are left out of the green ones | Each is an expected failure that must give its own message. | No older check is lost. |

## The witnesses

Both rules were applied to 900 new seeds with bad sectors, for each live slot that was struck and each host that was serving. All 900 were green.

| A witness by | Cases |
|---|---|
| Both rules | 4,257 |
| Only the new one | 784 |
| Only the old one | 4 |
| Neither | 149 |

A witness forbids a refused resume, so the 4 are weaker. They were not traced. The new rule also follows what the product does:
a host that stopped reading the table of slots would excuse itself. To count a witness by either rule would be at least as strict everywhere.

**Since then,** a witness counts by either rule.
