"""On a socket, `--snapshot` admits only the memory that fits that snapshot."""

import pytest
from machines import VHOST
from test_fenced_socket_migrations import assert_goes_on
from test_socket_tickets import WRITE, verdict_on
from test_stopped_socket_guests import fleet, saved

__all__ = ["fleet"]


@pytest.mark.parametrize("steps, verdict", [
    ("save cont write snapshot", "refused"),
    ("snapshot write save", "refused"),
    ("stop snapshot cont write save", "refused"),
    ("stop snapshot save cont write", "serving"),
    ("save end snapshot", "serving"),
], ids=["earlier", "later", "resumed", "paused", "ended"])
def test_only_the_memory_of_its_moment_runs_on_a_snapshot(fleet, steps, verdict):
    here, there = fleet.lab.hosts
    image = fleet.create_image(VHOST)
    guest = fleet.wake(here, VHOST)
    guest.run(WRITE.format("A"))
    for step in steps.split():
        if step == "save":
            restore = saved(fleet, guest)
        elif step == "snapshot":
            fleet.lab.atsfs("snapshot", "create", f"{image}@a")
        elif step == "write":
            guest.run(WRITE.format("B"))
        elif step == "end":
            guest.kill()
            fleet.lab.wait_for_release("disk")
        else:
            guest.qmp(step)
    guest.kill()
    fleet.lab.wait_for_release("disk")
    fleet.lab.atsfs("snapshot", "rollback", f"{image}@a")
    guest = fleet.launch(there, VHOST, arguments=[*restore, "-S"], export_options=["--snapshot", "a"])
    guest.wait_for_migration("completed")
    guest.qmp("cont")
    assert verdict_on(guest) == verdict
    if verdict == "serving":
        assert_goes_on(guest)
