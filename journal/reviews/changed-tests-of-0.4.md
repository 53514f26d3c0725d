# The changed tests of 0.4

**The eight changed test files in the tree are as strict as before, or stricter. The two changed judges of the promise checker were each needed, but each is weaker than it has to be.**
The reader wrote none of the changes, and compared 74c6d2d4 with 3183dda4. No test was deleted. The verdicts come from reading, except where a trial is named.

## In the tree

| Change | Verdict | Why |
|---|---|---|
| `format_document_test.cc` also reads `src/layout/README.md` | As strict | Some records' tables moved there. The two documents have the same 247 rows of fields as the one had, with the same headings, offsets, sizes and names. |
| `test_known_issues.py` takes each issue's tests from a list of their own | Stricter | Each issue kept its tests, or its reason for having none. The only one that went was fixed. The list and the manual must now agree. Five planted mistakes each failed a test: a missing description, a missing number, a repeated number, a missing test and a missing reason. |
| `test_guide.py` follows a renamed heading | As strict | Its assertions are the same. No shell block of the manual has lost a command. |
| `test_older_volumes.py` and `stored_volumes.py` ask whether a volume needs conversion | Stricter | The same stored volumes must be refused and converted as before. Volumes and streams of 0.4 are added. |
| `stored/make.py` can make those of 0.4 | As strict | It judges nothing, and makes the older ones by the same steps. |
| `known_issues.py`, `test_san_conformance.py` | As strict | Only comments changed. |

## In the promise checker

Ten made-up histories were given to the old checker and to the new one. Two show right behaviour, and eight wrong.

| History | Should be | Old | New |
|---|---|---|---|
| A plain program is refused beside a guest on its own host | green | red | green |
| A plain program writes there | red | **green** | red |
| It is refused after the guest's last call | red | red | red |
| A writer on another host is refused | red | red | red |
| A program that holds QEMU's lock loses its disk to a guest | red | red | **green** |
| A peer mends a slot | green | red | green |
| A healthy host is taken over during a mending | red | red | red |
| During a mending, a host is fenced after 5 s of a 15 s grace, and the takeover ends at 16 s | red | red | **green** |
| The same, with its slot in an intact page | red | red | **green** |
| During a mending, a peer changes a healthy host's slot in an intact page | red | red | **green** |

**A refusal beside a guest: stricter in one way, and weaker in another.** P4 says that a plain program gets `EBUSY` on a running guest's own host, so the old judge was wrong to object.
The new one also fails a run in which such a write succeeds, which the old one missed. But its excuse also covers a program that holds QEMU's lock, beside which no guest may start.
If a guest did start there, and the program then got only refusals, no judge would object. The cure is to excuse no handle that has taken the lock.

**Mending a page of slots: weaker.** A mending is no takeover, so the old judge was wrong here too, and a takeover that finishes still counts.
But while a page is being mended, the new judge ignores a peer's writes to every slot, and not only to the eight in that page. It also dates a takeover in that time from its last write instead of its first, so one that began too early can pass.
The cure is to ignore only that page's slots, and to date a takeover from the ignored write if the slot's owner has written no heartbeat since.

**Two changes of the workload are sound.** A random handoff no longer names a host whose long stall must cost only time. A handoff makes that host needed, so P8 does not cover it, and the old workload asked for more than is promised.
The other scenarios choose among the same hosts as before. Destroyed pages can now also be those of busy clones, which adds cases.

## Changes that came later

[The attacks on the refusals](refusals-of-0.4.md) and [the check of the promises](promises-of-0.4.md) have the second readings of the tests that changed afterwards, but for one.
The case of `handoff --here --unchecked` on a snapshot [was replaced](../bugs/bare-guest-on-a-changed-base.md#a-test-that-the-cure-outdated) last.
A second reader found it as strict: it asserts the intended success, and a refusal of `--from`.
