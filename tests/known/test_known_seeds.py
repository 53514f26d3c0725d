"""Open bugs that only a seed of the simulation shows. A seed means another run once the core has changed."""

import pytest

from known_issues import expect, known_issue
from mounted import run
from processes import program

BROKEN_PROMISE = 3  # the simulator's exit code
NEEDLESS_RESET = "reset the LUN with no cause"

pytestmark = pytest.mark.compute


def expect_green(seed, complaint):
    """Any other broken promise fails the test as usual."""
    done = run(program("atsfs-sim"), "seeds", "--seed", str(seed), check=False)
    assert done.returncode == 0 or (done.returncode == BROKEN_PROMISE and complaint in done.stderr), done.stderr
    expect(done.returncode == 0, done.stderr)


@known_issue("a checkpoint waits for the mending of a new file's lease, and that for every host")
def test_a_new_files_destroyed_lease_holds_up_no_other_image():
    expect_green(1172307069, "for its own image")


@known_issue("a login that a peer's reset has cut short is held against its path")
def test_a_reset_that_cuts_a_login_short_leads_to_no_other():
    expect_green(3300458, NEEDLESS_RESET)


@known_issue("a mender that has lost its turn still sends its reset")
def test_two_menders_of_the_slots_reset_the_lun_once():
    expect_green(199301546, NEEDLESS_RESET)


@known_issue("the referee does not count a failed command as a fault that allows a retry")
def test_the_referee_allows_a_reset_after_a_mending_that_a_read_error_ended():
    expect_green(1172305422, NEEDLESS_RESET)


@known_issue("the calm phase asks for a fifth of a grace beyond its own deadline")
def test_the_calm_phase_accepts_a_request_that_returns_just_in_time():
    expect_green(1090300356, "neither serving nor gone")


@known_issue("the tripwire takes the array's FUA for the host's")
def test_the_simulation_sticks_no_flush_that_a_heartbeat_waits_for():
    expect_green(1090306089, "was not recovered in time")
