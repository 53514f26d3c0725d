# `cp`, `receive` and `resize` gave wrong results in plain use

Fixed. An independent test of backups found these.

| How it showed | Cause | Fix |
|---|---|---|
| With stderr closed, messages went into the image. | The image got descriptor 2. | Closed standard descriptors are filled at the start. |
| An empty name aborted. | `fs::absolute` threw. | It is refused. |
| `cp web.qcow2@mon web.raw` succeeded. | The extension included `@mon`. | The snapshot's name is left out. |
| `cp --force FILE IMAGE@NAME` hid the snapshot. | It passed for a file. | It is refused. |
| `resize` spoilt a VHD. | Only qcow2 was known. | It knows the other formats too. |
| Two `resize +1G` added 1 GiB. | Both read the same size. | Resizes take turns, by a lock. One that lost its lock to a fence says so. |

**Test.** `tests/operations/test_image_commands.py`.

**Cost.** `resize` takes a lock, and is refused after 30 s while a program has the whole image locked.
