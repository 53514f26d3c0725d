# An address that changes its portal group between two lives let old writes in

P3 was broken. Fixed. Found by the tester of the fixes to sessions and the operator's tools.

**How it showed.** By reading, and then in the test: a host is taken over, its address passes to the array's other port,
and it starts again. On an array with one registration for all ports, its old writes land.

**Cause.** A name was bound to an address. The portal group was remembered only within one life.

**Fix.** An address at another group is another portal, and so gets another name. Only a login shows the group, so a
path whose first login finds its name bound elsewhere logs in anew, before it registers. A given name's file keeps the
group with each seat, and the path takes another seat. A default name lasts as long as the run directory, where a link
notes the first group of each address; at any other, the group goes into the name. A command that could only borrow the
host's own name is refused, and a seat is not freed by a login at another group.

**Test.** `test_nor_does_a_name_move_with_its_address`, with either kind of name. With its guard off the old writes land.

**Cost.** A second login where an address has moved, and with a given name, a name more for the array to admit for
every session there, at each move: the old seats stay bound. Without those
[the host does not mount](renumbered-group-locks-a-host-out.md). The group takes four bytes of a binding that were zero.

**Attacks.** No old write landed in 18 runs with four sessions, either kind of name and arrays that go by port or by
name, after a kill, a takeover, a reboot or several moves. But a given name needs a further name for every session:
where the array admits only those that the manual lists, a host whose portal group has a new number no longer mounts,
even on an array that keeps a key for each nexus. Where it admits only `NAME` the daemon mounts, and commands are
refused after its unmount.
