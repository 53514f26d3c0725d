# The mount outlives its daemon

**Result.** A keeper process holds the mount between daemons, and a planned restart is a kill. A start that fails is a kill too,
and nothing that guests can do without may fail one. It holds, but for the feature flag of receipts, which are
[now part of the format](format-changes.md).

A restart of the daemon ended every guest on the mount, which is the only front end that Proxmox can use.
A FUSE mount lasts while anybody holds its `/dev/fuse`, so the questions were who holds it, what the next
daemon must be told, and what becomes of the requests that the dead one had read.

## Who holds it

| Option | Against it |
|---|---|
| systemd's store of descriptors | Nothing for fstab or the lab, so a second mechanism. And it never gives up, so callers hang for as long as a daemon fails to start. |
| A parent that supervises the daemon | `systemctl restart` ends the parent. It stays the old program, so needrestart asks for ever. The process that one starts is no longer the one to pause or kill. |
| **A keeper beside the daemon** | The unit needs `KillMode=process`, and systemd notes a left-over process at each restart. |

Only the keeper was built. Each daemon starts its own once it serves, and that one relieves the last. So no
keeper outlives an upgrade, and "a daemon has served" needs no message: it is what ends the old keeper's
countdown. The socket is named after the mount's device number and not the run directory, so a daemon with
other settings still finds the keeper, and ends the old mount at once.

While a daemon lives the keeper does not poll `/dev/fuse`, since the kernel would wake it for every request.

**A planned restart is a kill.** An orderly hand-over would be a second path, and the one that crashes need
would be the less used. SIGUSR2 has no handler.

**needrestart** runs `systemctl restart` and so needs no override, which I had expected to write. But it names all services
in one command, and systemd stops them in the reverse of their order before it starts any. While the unit was `After=iscsid.service`, the
daemon stayed down until that had restarted, and a slow stop ended every guest. Now it is ordered after the targets
that those services precede, which have jobs only at boot and at shutdown. A script in `restart.d` would have needed each instance's name,
and an override would have left the old library in use. We read needrestart 3.6 and test its command, but do not run it.

## A start that fails

Three small accidents each ended every guest of a host: another user took the metrics port during a restart, the
directory of the first start was gone, and a new keeper died as it started. We had tested kills at every step, and no failures.
A failed start was worse than a kill, since it ran the orderly stop, which gives back leases and locks and hangs up on exports.

So a successor that fails after its join now exits on the spot. A first mount still leaves in order, as it has adopted nothing
and would otherwise leave a dead host behind. Then we went through all that a start does, and asked whether a guest needs it.

| Accident | Now |
|---|---|
| The metrics port is taken | A warning, and an attempt each second. Not for the default port, which a second volume's daemon would snatch during the first one's restart. |
| The control socket cannot be made | Likewise. To exit here would have flickered for ever, since that daemon has served and renewed the keeper's patience. |
| An export's socket cannot be made again | Its connected guest goes on. It used to be hung up on. |
| The first directory is gone, or is the mountpoint | The next daemon is told its name, for relative paths, and never enters it. Holding it open would have kept its filesystem busy. |
| The program has been removed | The keeper starts its own. |
| The new keeper dies before it relieves the last | The daemon relieves the last one too, even if it could start none. It is then without a keeper for 200 ms, as after any keeper's death. |

A malformed setting still fails a start, and the guests wait for as long as the keeper does.

## Requests in flight

`FUSE_NOTIFY_RESEND` needs Linux 6.9, and would not say how far a request had come. So requests are read
into shared memory. A small one is copied to a buffer of its own, as small writes were before; a large one keeps the buffer
that the kernel filled. That buffer is faulted in first, because a kill during a fault in `read()` fails the request.

A daemon can die after its answer and before it frees the buffer. To repeat that write could undo a later one.
No order of stores closes that gap, so the successor asks the kernel: an answer to a request's *interrupt* fails
with `ENOENT` if the request is no longer awaited, and otherwise only makes the kernel repeat an interrupt that it
has already sent. We need that too, or a killed waiter for a lock would wait on.

| Request | Why it takes effect once |
|---|---|
| open, create | The file handle is the request's number, so the table shows whether it was opened. |
| A change of a name or attribute | Its note has the receipt that the record's next version gets if it won. |
| An append | Its note has the offset that was chosen. |
| readdir | Positions are hashes of names, so no listing needs keeping. |
| The rest | It can be repeated. |

A note also has the lineage in which its request began. After a takeover, a change that was made is answered as made,
and any other fails, as it would have in a daemon that had only stalled.

Judging a change by its outcome ("the directory is there, so I made it") is simpler, and wrong: a peer may have
made it during the pause, and both would hold the lock.

At first the note was compared with the record's stamp alone, and the answer was `EIO` once a peer had written the record
too. The history checker met that on `setxattr`, and a `chmod` had no note at all.

| Option | Against it |
|---|---|
| Compare the values | "I won and the peer put the old value back" looks like "I lost", and libvirt does put owners back. |
| A lock round each change | Two more commands, and a dead host would hold up libvirt on another for the grace. |
| A bit for each host in the record | 32 bytes, and a sector of attributes has 10 to spare. |
| **Whoever replaces a version leaves a receipt for it** | A feature flag. Receipts take the room that is left, so they can run out, and then the answer is still `EIO`. |

Receipts cost no command. One for each author is kept, so a busy peer cannot push ours out, and the fullest inode holds eight.
They also tell a living daemon whose reply was lost, which used to repeat a `chmod` over a peer's.

Killing the daemon at each compare-and-write of each change found one bug: a rename onto an open file, cut off
after its commit, left that file to be freed under its reader.

## What it costs

All of this is from a busy machine, with a load of over 100 on 32 cores.

`./dev bench restart` kills the daemon of a host with 125 open images under the fleet's load, on an aged volume of
200 TiB. The longest wait of any request was 90 ms at 200 us and 157 ms at 1 ms (medians of five; at worst 102 and 161).
systemd adds its `RestartSec` of 100 ms.

The daemon's CPU time for each request, in us, with fio at depth 32: the median and range of five alternating runs.
No difference shows through the noise. A read now copies its 80 bytes, and looks its handle up in a hash table.

| | before | after |
|---|---|---|
| 4 KiB reads | 8.5 (7.6-9.0) | 9.1 (7.2-11.2) |
| 4 KiB overwrites | 6.0 (5.8-8.7) | 6.0 (5.0-7.9) |
| 128 KiB overwrites | 75 (59-85) | 68 (57-90) |
| 1 MiB overwrites | 584 (556-604) | 587 (494-661) |

The campaign of 200 kills is in [the entry on exports](kept-exports.md#what-was-shown).
