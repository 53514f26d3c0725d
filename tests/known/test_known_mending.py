"""What the mending of a lost page still costs."""

from bare_qemu import drive
from cast import comes_true, create, outcome
from filesystem.test_mending import spoil
from known_issues import expect, known_issue

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"
OPEN_AND_SAVE = f"f = os.open('image', os.O_RDWR); {SAVE}"


@known_issue("only its slot shows a restarted daemon that the LUN has not gone back")
def test_a_restart_beside_a_bad_slot_keeps_the_guests(cast):
    lab = cast.lab(grace="4s", stale_window="30s")
    host = lab.hosts[0]
    guest = cast.qemu(drive(create(host.mount / "image")))
    assert guest.writes("A", 0)
    host.pause()
    spoil(lab, "slot", host.name)
    host.kill_daemon().start(wait=False)
    expect(not comes_true(lambda: "guests cannot go on" in host.log_text(), 30), "it gives its guests up")


@known_issue("a host that cannot read its slot can ask nobody")
def test_one_hosts_long_read_error_fences_no_paused_peer(cast):
    lab = cast.lab(hosts=3, grace="4s", stale_window="120s")
    well, misreading, paused = lab.hosts
    page = lab.json("inspect", lab.url, "slot", paused.name)["records"][0]["sector"] // 8 * 8
    paused.pause()
    cast.callback(paused.resume)
    lab.san.fault("medium-error", host=misreading.name, op="read,compare_and_write", sectors=f"{page}+8", seconds=9)
    expect(not comes_true(lambda: "took over" in well.log_text() + misreading.log_text(), 40), "a host is fenced")


@known_issue("a handoff is copied only at the next heartbeat, and never by a host that does not mend")
def test_a_handoff_outlasts_a_host_that_had_not_copied_it(cast):
    lab = cast.lab(hosts=3, stale_window="8s")
    source, target, third = lab.hosts
    cast.holder(source.mount / "image").do(SAVE).do("os.close(f)")
    lab.wait_for_release("image")
    (third.mount / "image").stat()
    first = lab.json("inspect", lab.url, "xattrs", "/image")["records"][0]["sector"]
    lab.san.fault("medium-error", host=source.name, op="compare_and_write", sectors=f"{first}+4")
    lab.atsfs("handoff", source.mount / "image", "--to", target.name, "--name-only")
    source.kill()
    spoil(lab, "lease", "/image")
    expect(outcome(cast.program(third.mount), OPEN_AND_SAVE, 120), "a third host has written")


@known_issue("only the holder of a lease writes a map")
def test_a_bad_copy_of_a_map_page_is_written_again(cast):
    lab = cast.lab(hosts=1, size="4G")
    host, = lab.hosts
    (host.mount / "image").write_bytes(b"data")
    lab.wait_for_release("image")
    spoil(lab, "root", "/image")
    lab.atsfs("check", host.mount, "--repair", "--yes", check=False)
    expect("degraded_mirror" not in lab.atsfs("check", lab.url, "--json", check=False).stdout, "it stays bad")
