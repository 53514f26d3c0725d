# The tests and documents that changed with early targets and the operator's tools

By someone who wrote none of it. No existing test was changed, moved or removed. `saved_layouts.txt` follows a new field of a token, and the version of the saved state was raised with it.

| Document | Verdict |
|---|---|
| The guide to guests, and P4 | Stronger. Three new refusals are stated. A fourth, of a guest that shares an unwritten disk, was only in [its bug's cost](../bugs/failed-cont-clears-a-local-source.md). |
| `format` refuses a LUN with data; a copy keeps its limit; damage fails only what it concerns | Each now has an exception that points to a known issue with a test, so the promise stands and is listed as broken. No fix was tried for any of the three. |
| A restart by needrestart "is as safe as the reload" | Withdrawn. It was untrue, as the known issues already said. |
| `qualify`'s exit status | Weaker in a small way: 3 was promised for any LUN that could not be tested, and one that cannot be reached gives 1, like one that is unfit. The words were fitted to the program, with no known issue. 0 still means fit. |
| `EINTR` and `EBUSY` end when a file is opened again | Weaker for a file export that has a writer, with no known issue or test. [Its bug](../bugs/reader-keeps-an-export-old.md) says why that cannot be mended. |
| The guide's file takes any option; an error of `upgrade` may come after its change | Only more exact. |

The 28 new cases of arrivals and of an export's reader passed four times out of four on a busy machine, and none was skipped.
