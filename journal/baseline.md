# The baseline

**Result.** Speed is measured against 7bd3b4c, the first version that did the whole job. Later entries also compare with 83db35a
(format 1, one thread) and 029c4ce (format 2, with workers). This holds.

The tag `baseline` is commit 7bd3b4c10944b073be59f04b7ef173aeeb8bb1bf: the first version that does the main job
from start to finish, before any work on speed. `./dev bench --baseline baseline` measures against
it. If the tag is missing from a clone, pass the hash.
