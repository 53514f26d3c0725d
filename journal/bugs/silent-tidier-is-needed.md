# A host that falls silent in a tidier's turn is needed (D115)

It is not cured. These options were judged by reading, and none was built.

| Option | Why not |
|---|---|
| Take a tidier's lease with no takeover | Its write of a map page may be on its way, and its journal may have frees that no page shows. |
| Count a tidier's lease as no need | A dead tidier would keep the image for the whole stale window. |
| Suspend the tidier, and replay only that file | It needs a replay of one file from a live journal, and only large fleets can suspend. |
