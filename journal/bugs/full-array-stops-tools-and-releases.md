# A full thin array stopped QEMU's tools, and every release

Broken: P9. Fixed.

**How it showed.** `qemu-img convert -U` could not open an image, just when it was needed to move one away. And once the array had refused one record of a host's journal, that host could close or migrate no image that it had written.

**Cause.** A tool's locks are recorded on the LUN. And a checkpoint waited for the whole journal, although it reflects only its own file's records.

**Fix.** A lock of one of QEMU's bytes through a read-only descriptor stays on its host if the array has no space to record it, as a guest's always does. A checkpoint goes on if only other files' records
are refused. An array that still takes overwrites refuses neither, now that [journals are filled](../filled-journals.md).

**Test.** The last two of `tests/filesystem/test_full_array.py`.

**Cost.** Such a tool does not keep out an exclusive lock that another host takes once there is room. It asked for no exclusion of writers.
