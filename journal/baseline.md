# The baseline

**Result.** Speed is measured against 7bd3b4c, the first version that did the whole job. Later entries also compare with 83db35a
(format 1, one thread) and 029c4ce (format 2, with workers). This holds.

[bench/COMMITS.md](../bench/COMMITS.md) names them, since a tag does not reach every clone. To measure against one,
pass its hash: `./dev bench --baseline 7bd3b4c`.
