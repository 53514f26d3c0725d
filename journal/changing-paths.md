# Paths that come and go, and paths that share a key or a name

**Result.** A path that turns up is a new link, which registers, is witnessed and is named in the slot as one that had been down would be. A path that the kernel
removes is buried like any that has failed, and its place is used again. One initiator name does wherever a test shows that it is safe. This holds, on our SAN only.

## The problem

A daemon took a multipath map's members once. After 4 of 6 reboots of a real host it had joined before multipathd had added the second path, and one pulled cable then
fenced it. open-iscsi makes a new session, with a new ISID, for each login, so a host sat with no path while its map had one.

## A new path

Only the last was built.

| Option | Verdict |
|---|---|
| Rejoin when the map changes | It ends every guest's handles for what is a routine event. |
| Let the old link follow its address to the new session | A login on another nexus proves nothing about the old one's writes, and the old key would be out of reach. |
| Recognise the old nexus from sysfs | sysfs does not show an ISID, and the kernel gives a freed address and name to the next session, of any LUN. |
| **A new link for each new session; the array says whether it is an old nexus** | If REGISTER(K, K) succeeds with the key of a link that is gone, it is that nexus. It inherits the key, and its login has ended the old commands. |

A late path needs no new rule: it is one that was down since the mount, and [the witness and the slot](named-paths.md) cover that. `add-path` uses the same call.

The slot has 16 bits for paths, so places are used again. A link is vacated once it has no key and no change that could land. Its key stays for as long as no other path has one,
because it is then the only witness that the host was not fenced.

Our first version buried every removed path. On a LUN with no verdict on draining that was a reset for all hosts at each logout of an idle one.
A path that has lost no command now has its key removed by a plain PREEMPT, unless it was lent to workers, as all are on a kernel device that has some. Following costs a look at sysfs each second, on a thread of its own.

## One initiator name

| Option | Verdict |
|---|---|
| One name by default, and an option for LIO | An upgrade would stop hosts that work today. And an observer could not find out before its REGISTER had done the harm. |
| An option for one name | Every first `format` on an ordinary array would still fail. |
| A name each where it is admitted, and else the plain one, tested | Built first. On a LIO in disguise that lacked one name for an extra session, the holder of the reservation could no longer mount. |
| **The same, but only where `NAME:observer` is not admitted either** | Chosen. Whoever lists names keeps what they had. With one name it costs three more logins for each session. |

The test changes nothing: a session that has no key and can read a reserved LUN is being admitted under another's. It has two blind spots. It needs a namesake with a key, and LIO refuses
all other sessions of the name that holds the reservation, so that they look told apart. The second shows once the session has registered and is still refused, and fails the mount.
We had expected it to be rare, but the first host to mount becomes the holder. The first let a command on a fenced host admit that host's late writes, and no command can
know that without registering. So whoever writes under the plain name makes the test for its commands as it joins, while it has a key, and does not go on if they would share it.
Still blind, on a LIO in disguise that admits only its one name: a daemon of 0.2, a host with one session that already holds the reservation, and one whose test could not log in.

An extra session that the array turned away by hanging up was asked for again for ever. It is now given up after ten attempts that failed while its path worked.

## Shared registrations

To notice sharing is easy, since the second path already has the first one's key. We meant to do just that, with no option. But where ports share, a REGISTER on a healthy path
admits a fenced incarnation's writes that are still on their way on a dead one (`SharedRegistration.NorDoesTheNextIncarnation`). So a host must know *before* its first REGISTER that it has to wait for
every path, and it cannot read the volume until then. To wait on every array would keep hosts from rejoining whenever a controller is down. Hence an option, which the first mount demands.

Seeds from 200,000,000 have paths that come and go, from 300,000,000 shared registrations, and from 400,000,000 refused sessions.

## Who may use an initiator name

Where `NAME:observer` is admitted, no session borrows `NAME`.

On some arrays a key admits every session of its name, or its name and ISID on every portal. So **one program of a
machine at a time uses a given name on a LUN,** under a lock in `/run/atsfs/names` that only root can take. Containers
must share that folder, and `/var/lib/atsfs/names`.

- A command that finds `NAME:observer` in use waits for 10 s and is then refused. `status`, `check`, `hosts`, `ls`,
  `events` and `inspect` read through this machine's daemon instead, if there is one. That is slower, and fails while the
  daemon is fenced.
- Where only `NAME` is admitted, those commands always read through the daemon while it runs, and the others are refused.
  Give `evict`, `grow` and `upgrade` the mount point, and run `qualify --record-in` on a machine that has no mount.
- A name that may have a write on its way keeps its portal and its ISID, whatever the order of the URLs and whichever
  program comes next. A daemon that wants it for another portal first logs in at the old one, which frees it. If that
  does not answer within some seconds, the new portal takes the next unused `NAME:pathN`, and the log says so. An unmount frees
  the names of the paths that are up. All this is kept in `/var/lib/atsfs/names`, which must be writable, and outlast a reboot.
- An address that has passed to another portal group counts as another portal from the host's next start or rejoin. Its
  old names stay bound until it returns, or that folder's file is removed. A default name changes likewise.
  So each time, the array must admit a further `NAME:pathN` for every session at that address, or the host does not mount.
- A command reads through the daemon only by URLs that the daemon has, since a copy of the LUN may have its serial number.
