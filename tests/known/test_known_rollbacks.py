"""What a rollback still gets wrong."""

from backups import take
from known_issues import expect, known_issue
from older_programs import RELEASE_WITH_SNAPSHOTS, built_from
from test_commands_once import answer_lost, settle


@known_issue("only an upgraded volume's tables record a rollback's request")
def test_a_rollback_goes_on_through_a_crash_before_the_volume_is_upgraded(make_lab):
    lab = make_lab(hosts=0, size="16G", bin_directory=built_from(RELEASE_WITH_SNAPSHOTS))
    lab.bin_directory = None
    host = lab.add_host()
    image = host.mount / "image"
    image.write_bytes(b"old")
    snapshot = take(image, "old")
    image.write_bytes(b"new")
    settle(lab)
    with answer_lost(host, "snapshot", "rollback", snapshot) as command:
        pass
    assert image.read_bytes() == b"old"
    expect(command.returncode == 0, "it failed, though nothing else had happened")
