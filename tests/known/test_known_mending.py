"""What the mending of a lost page still costs."""

import pytest
from bare_qemu import drive
from cast import comes_true, create
from filesystem.test_mending import spoil
from known_issues import expect, known_issue
from mounted import run
from processes import program, wait_until

SAVE = "os.pwrite(f, b'A' * 4096, 0); os.fsync(f)"


@known_issue("only its slot, or a peer's copy, shows a restarted daemon that the LUN has not gone back")
def test_a_lone_hosts_restart_beside_a_bad_slot_keeps_the_guests(cast):
    lab = cast.lab(hosts=1, grace="4s", stale_window="30s")
    host = lab.hosts[0]
    guest = cast.qemu(drive(create(host.mount / "image")))
    assert guest.writes("A", 0)
    host.pause()
    spoil(lab, "slot", host.name)
    host.kill_daemon().start(wait=False)
    expect(not comes_true(lambda: "guests cannot go on" in host.log_text(), 30), "it gives its guests up")


@known_issue("no other host shows that the slots can be read")
def test_the_only_running_hosts_read_error_fences_no_paused_peer(cast):
    lab = cast.lab(grace="4s", stale_window="120s")
    misreading, paused = lab.hosts
    page = lab.json("inspect", lab.url, "slot", paused.name)["records"][0]["sector"] // 8 * 8
    paused.pause()
    cast.callback(paused.resume)
    lab.san.fault("medium-error", host=misreading.name, op="read,compare_and_write", sectors=f"{page}+8", seconds=9)
    expect(not comes_true(lambda: "took over" in misreading.log_text(), 40), "a host is fenced")


@known_issue("a page that one host cannot read may be sound, and to pass it would lose its records")
def test_a_map_page_that_is_unreadable_in_both_copies_holds_up_no_takeover(cast):
    lab = cast.lab(stale_window="3s")
    host, peer = lab.hosts
    guest = cast.holder(host.mount / "image").do(SAVE)
    wait_until(lambda: host.counters()["journal_used_bytes"] == 0, "the checkpoint")
    for copy in lab.json("inspect", lab.url, "root", "/image")["records"]:
        lab.san.fault("medium-error", sectors=f"{copy['sector']}+8")
    guest.do("os.pwrite(f, b'B' * 4096, MiB)")
    host.kill()
    expect(comes_true(lambda: peer.counters()["takeovers"], 15), "the host is not taken over")


def expect_green(scenario, failure):
    done = run(program("atsfs-sim"), "scenario", scenario, check=False)
    assert done.returncode == 0 or failure in done.stderr, done.stderr
    expect(done.returncode == 0, done.stderr)


@pytest.mark.compute
@known_issue("a leaf that differs from the journal may be a later holder's, since a release can lack its record")
def test_a_writer_that_dies_in_a_checkpoint_is_taken_over_with_no_lease():
    expect_green("a_writer_that_dies_in_a_checkpoint_is_taken_over_with_no_lease", "is not taken over")


@known_issue("a restart cannot wait for a record whose mending would wait for the restart")
def test_a_lock_outlasts_a_restart_that_long_misreads_its_record(cast):
    lab = cast.lab()
    home, _ = lab.hosts
    holder = cast.holder(home.mount / "file").do("import fcntl; fcntl.flock(f, fcntl.LOCK_EX)")
    sector = lab.json("inspect", lab.url, "locks", "/file")["records"][0]["sector"]
    home.kill_daemon()
    lab.san.fault("medium-error", host=home.name, op="read", sectors=f"{sector}+1", seconds=8)
    home.start()
    expect(holder.ask("os.pwrite(f, b'A', 0)") == 1, "its holder gets an error")


@known_issue("nothing shows what an absent host held")
def test_a_mended_lock_record_gives_no_hold_to_a_host_that_had_none(cast):
    lab = cast.lab()
    home, gone = lab.hosts
    (home.mount / "base").write_bytes(b"b")
    lab.atsfs("snapshot", "create", home.mount / "base@gold")
    gone.kill()
    lab.atsfs("evict", home.mount, gone.name)
    spoil(lab, "locks", "/base")
    said = lab.atsfs("snapshot", "delete", home.mount / "base@gold", check=False).stderr
    expect("is in use" not in said, said)
