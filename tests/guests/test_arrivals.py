"""A migration's target and source are judged even if the target came early, or at a bad moment."""

import pytest
from bare_qemu import blockdev, drive
from cast import create, peek
from lab_host import RESTART
from processes import wait_until
from test_stale_guests import early_target

styles = pytest.mark.parametrize("style", [drive, blockdev])


def two_paths(cast, format="raw"):
    """A lab, and its one free image as each host sees it."""
    lab = cast.lab()
    here, there = (host.mount / "disk" for host in lab.hosts)
    create(here, format)
    lab.wait_for_release("disk")
    return lab, here, there


@pytest.mark.parametrize("meanwhile", ["nothing", "a restart", "its wait ends"])
@pytest.mark.parametrize("is_written", [True, False])
def test_a_guest_that_connects_while_reads_fail_is_judged_all_the_same(cast, is_written, meanwhile):
    lab, here, there = two_paths(cast)
    host, is_patient = lab.hosts[1], meanwhile != "its wait ends"
    lab.atsfs("export", there, "--socket", host.directory / "socket", "--wait", "120s" if is_patient else "1s")
    early = early_target(cast, lab, host)
    lab.san.fault("medium-error", host=host.name, op="read")
    early.begin("(disk := FrontEnd('socket', rings=0)) and None")
    wait_until(lambda: early.has_answered(0.1) or is_patient and "new guest yet" in host.log_text(), "its turn")
    if meanwhile == "a restart":
        host.kill_daemon()
    lab.san.clear()
    if meanwhile == "a restart":
        host.start()
    early.answer()
    if is_written:
        other = cast.qemu(blockdev(here))
        assert other.writes("B", 0)
        other.quit()
    early.do("disk.kicks = [os.eventfd(0)]; disk.connect()")
    assert early.ask("disk.writes(b'C')") == (is_patient and not is_written)


def paused_target(cast, disk):
    """As under libvirt, it takes the image only at `cont`."""
    target = cast.target(disk, "-S")
    late = [{"capability": "late-block-activate", "state": True}]
    assert target.qmp("migrate-set-capabilities", capabilities=late) == {}
    return target


@styles
@pytest.mark.parametrize("writer", ["source", "another"])
@pytest.mark.parametrize("has_arrived_paused", [False, True])
def test_a_target_that_found_its_image_free_is_refused_after_a_second_holder(cast, has_arrived_paused, writer, style):
    _, here, there = two_paths(cast)
    if has_arrived_paused:
        first, source = cast.qemu(style(here)), paused_target(cast, style(here))
        assert first.migrates_to(source)
        first.quit()
    target = paused_target(cast, style(there))
    if not has_arrived_paused:
        source = cast.qemu(style(here))
    assert source.qmp("cont") == {} and source.writes("A", 0)
    assert source.migrates_to(target)
    if writer == "another":
        source.quit()
        source = cast.qemu(style(here))
    assert source.qmp("cont") == {} and source.writes("B", 0)
    source.quit()
    assert "error" in target.qmp("cont")
    assert peek(here) == b"B"


@styles
@pytest.mark.parametrize("format, is_local, is_restarted", [
    ("raw", False, False), ("qcow2", False, False), ("qcow2", True, False), ("raw", False, True)])
def test_but_it_takes_over_from_the_first(cast, format, is_local, is_restarted, style):
    lab, here, there = two_paths(cast, format)
    target = paused_target(cast, style(here if is_local else there, format))
    source = cast.qemu(style(here, format))
    assert source.writes("A", 0)
    for host in lab.hosts if is_restarted else ():
        host.kill_daemon(RESTART).start()
    assert source.writes("B", 0) and source.migrates_to(target)
    assert target.qmp("cont") == {} and target.reads("B", 0) and target.writes("C", 0)


@styles
@pytest.mark.parametrize("does_the_target_run", [True, False])
def test_a_source_whose_cont_has_failed_once_is_judged_at_the_next(cast, does_the_target_run, style):
    _, here, _ = two_paths(cast)
    source = cast.qemu(style(here))
    assert source.writes("A", 0)
    target = cast.target(style(here), "-S")
    assert source.migrates_to(target)
    was_kept_out = "error" in source.qmp("cont")
    if not was_kept_out:
        pytest.skip("this QEMU's paused target takes no lock")
    if does_the_target_run:
        assert target.qmp("cont") == {} and target.writes("B", 0)
    target.quit()
    if does_the_target_run:
        assert "error" in source.qmp("cont")
    else:
        wait_until(lambda: source.qmp("cont") == {}, "the target's locks to go")
        assert source.writes("B", 0)
    assert peek(here) == b"B"
