# Tickets on the mount and on file exports

A QEMU that has its disk as a file tells the daemon nothing. It opens, locks, seeks and writes. The rule of tickets needs
to know when a hold begins and ends, and needs a way from one QEMU to the next. `src/fuse/guest_tickets.h` has the table
of calls. All counts here are from QEMU 7.2, on a machine with a load of 50 to 130 on 32 cores.

## Reading another process's connections

| Way | For | Against |
|---|---|---|
| `pidfd_getfd`, then `getpeername` and `TCP_INFO` (chosen) | One call for each fact, in any network namespace | It needs the right to trace the process |
| `/proc/PID/net/tcp` | Anybody may read it | It has no counts of bytes, walks every socket of the machine, and finding the process's own takes nearly the same right |
| `sock_diag` | It has the counts | It walks them all too, needs modules, and needs `setns` |

Only the first was built. A daemon without that right cannot read QEMU's executable either, and its guests migrate with `--from`.

## Which connections may be published

The design said: none that was open as the hold began. That refuses a rightful guest. With no locks, an arrived guest may begin its
hold at a first write that comes during its next copy, when that migration's connection is already open. What matters is that the
guest has not run since its memory went over the connection, and it cannot run again without taking up its disks. So the line is drawn
at the last open for writing, lock or seek. `test_an_idle_disk_may_first_be_written_during_the_next_copy` needs the one side, and
`test_a_connection_from_before_its_source_went_on_carries_no_ticket` the other. The line is saved, or a restart during a copy would refuse the target.

At first a Unix socket was published only if its peer was a QEMU, to spare a command for each client of the monitor. That refused a
target whose executable has another name, in both cases of its test. Such links now only rank last.

## When a target with no ticket is refused

With no locks, the design refuses at the first write. The guest is running by then, gets I/O errors, and may be beyond saving. So the
seek at the switchover fails instead. QEMU then stays paused, and either side can still be continued: the source at once, and the target
after the command in the log. The first version did that only if a handoff had named the host, for fear of a template that is opened
for writing and never written. Then an unnamed stale guest ran and read. Now only a file that had a reader lease at the open is spared.

## A paused target took the image from a source that could still go on

`-drive` closes its writing descriptor at the switchover. That ended the hold, and the rule for idle disks gave the image to the
target within 0.1 s, though it was paused. In three cases of an existing test the source then could not write, or could not be resumed after a fence.

- To delay that rule only moves the race.
- To let an unwritten hold yield to any good ticket lets an old source take the disk of a running guest.
- Chosen: while a successor is named, the hold stays with the descriptor that only reads. `-drive` then behaves as `-blockdev` does.
  It costs the target's first write one request to the source's host.

## A hold at the open

A guest with no locks must hold a disk that it never writes, or that has no ticket. At the open nobody knows whether locks will
follow, so every booting QEMU begins one. A template that is opened for writing would then keep other hosts out. So that hold ends
when QEMU tests for others' locks and has not locked byte 101.

## Tests' guests are too quick

An empty guest migrates in some 10 ms, which is one poll. The tests hold the bandwidth down until the daemons' records show the
connection. A real migration that is so short is refused, and can be continued as above.

## The witness

Any user could take the key of the System V segment that dated the run directory. To drop the witness altogether would end every
socket's guest at a stop and a start, and to believe an undated directory [has lost data](bugs/old-directory-hides-a-rollback.md).
`/run/atsfs` is restored together with the directory, and any user can fill `/dev/shm` or take a name there. The file's change time
cannot serve, since stores through a mapping move it at times of the kernel's choosing. So the spare is a file in `/dev/atsfs`.
An older directory also loses what a handoff has left in it, or an `--unchecked` could be used twice.
