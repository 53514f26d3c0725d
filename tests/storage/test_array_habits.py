"""Habits that other people's arrays have, one at a time. tests/guests/test_array_families.py combines them."""

import contextlib
import json
import os
import sys
from pathlib import Path

import pytest
from storage_support import atsfs, qualify, succeed
from test_iscsi_paths import loaded

from lab import Host
from processes import ROOT, wait_until
from san import San

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import Initiator  # noqa: E402

NAME = "iqn.2027-01.com.example:h0"
NAMED = ["--initiator-name", NAME]
TIMED = ["--fencing", "timed", "--max-io-delay", "2s", "--new-lun"]
SCST = {"vendor": "SCST_FIO", "product": "disk0"}
DATA = b"data" * 1024
MIB = 1 << 20


@pytest.fixture
def without_guard(monkeypatch):
    def remove(name):
        if name:
            monkeypatch.setenv("ATSFS_BIN", str(ROOT / "build-hooks/bin"))
            monkeypatch.setenv("ATSFS_REMOVE_GUARD", name)

    return remove


def commands(san, *kinds):
    return sum(host[kind]["commands"] for host in san.counters().values() for kind in kinds if kind in host)


@contextlib.contextmanager
def mounted(directory, url, *options):
    host = Host("h0", url, directory, options)
    try:
        yield host.start()
        host.stop()
    finally:
        print(host.log_tail())
        host.remove()


def default_lun_has_changed(san):
    """It takes no space until it is written."""
    return any(file.stat().st_blocks for file in (san.directory / "default-lun").rglob("*") if file.is_file())


@pytest.mark.parametrize("guard", ["", "further_name_is_shown_the_hosts_lun"])
@pytest.mark.parametrize("admitted", [[], [":observer"]], ids=["name", "observer_too"])
def test_nothing_goes_to_the_lun_that_strangers_are_shown(tmp_path, without_guard, guard, admitted):
    without_guard(guard)
    names = [f"--admit={NAME}{end}" for end in ["", *admitted]]
    with San(tmp_path / "san", size="1G", portals=2, strangers="default-lun", arguments=names) as san:
        urls = ",".join(san.urls)
        if guard:
            assert atsfs("format", urls, *NAMED).returncode != 0 or default_lun_has_changed(san)
            return
        # As at any array that admits NAME:observer, further paths need their names too.
        assert atsfs("format", urls, *NAMED).returncode == (1 if admitted else 0)
        succeed("format", san.url, *NAMED, "--force")
        with mounted(tmp_path / "h0", urls, *NAMED) as host:
            (host.mount / "file").write_bytes(DATA)
        assert "/file" in succeed("ls", urls, *NAMED, "--json")
        assert not default_lun_has_changed(san)


def test_qualify_looks_at_the_hosts_own_lun(tmp_path):
    with San(tmp_path, size="1G", admit=NAME, strangers="default-lun") as san:
        with contextlib.closing(Initiator(san.url, "", InitiatorName=NAME)) as owner:
            owner.write(0, DATA, fua=True)
        result = atsfs("qualify", san.url, *NAMED)
        assert result.returncode == 3 and "holds data" in result.stdout
        assert commands(san, "write", "write_same", "unmap", "compare_and_write") == 1
        assert not default_lun_has_changed(san)


def test_a_further_name_is_not_trusted_if_the_hosts_own_cannot_look(tmp_path):
    with San(tmp_path, size="1G", admit=f"{NAME}:observer") as san:
        result = atsfs("format", san.url, *NAMED, "--skip-qualify")
        assert result.returncode == 1 and f"cannot log in as {NAME}:" in result.stderr
        assert commands(san, "write", "write_same", "reserve_out") == 0


@pytest.mark.parametrize("vendor", ["DGC", "OTHER"])
def test_a_placeholder_is_no_admission(tmp_path, vendor):
    with San(tmp_path / "san", size="1G", portals=2, admit=NAME, strangers="no-lun", placeholder=True,
             vendor=vendor) as san:
        urls = ",".join(san.urls)
        succeed("format", urls, *NAMED)
        with mounted(tmp_path / "h0", urls, *NAMED) as host:
            wait_until(lambda: all(path["usable"] for path in host.state()["paths"]), "both paths")


@pytest.mark.parametrize("portal", [1, 2])
def test_a_portal_without_the_lun_joins_once_it_shows_it(make_lab, portal):
    lab = make_lab(hosts=0, size="1G", san_options={"portals": 2})
    lab.san.fault("no-lun", portal=portal)
    host = lab.add_host(options=NAMED)
    assert [path["usable"] for path in host.state()["paths"]] == [portal != 1, portal != 2]
    lab.san.clear()
    wait_until(lambda: all(path["usable"] for path in host.state()["paths"]), "both paths")


@pytest.mark.parametrize("no_fua", [False, True], ids=["fua", "no_fua"])
def test_a_failing_port_fails_no_request(make_lab, no_fua):
    lab = make_lab(size="16G", san_options={"portals": 2, "no_fua": no_fua})
    host = lab.hosts[0]
    with loaded(lab):
        lab.san.fault("port-failure", portal=2)
        wait_until(lambda: f"path {lab.san.urls[1]} is failing" in host.log_text(), "the port to be avoided")
    assert "sense 2/08/00, not ready: logical unit communication failure" in host.log_text()


def test_a_lun_that_is_not_ready_at_any_port_is_not_called_damaged(make_lab):
    lab = make_lab(hosts=1, size="16G", san_options={"portals": 2})
    host = lab.hosts[0]
    (host.mount / "disk").write_bytes(b"a" * 4096)
    lab.san.fault("port-failure", op="read")
    for number in range(20):
        with pytest.raises(OSError) as failure:
            (host.mount / f"unseen{number}").read_bytes()
        assert not isinstance(failure.value, FileNotFoundError)
    checked = lab.atsfs("check", host.mount, check=False)
    assert checked.returncode and "not ready" in checked.stderr and "repair" not in checked.stdout
    lab.san.clear()
    assert (host.mount / "disk").read_bytes() == b"a" * 4096
    assert not any(word in host.log_text() for word in ("damaged", "repair"))


def test_a_sector_that_is_not_ready_by_itself_is_still_damage(make_lab):
    """That is how LIO reports a bad one."""
    lab = make_lab(hosts=0, size="16G")
    lab.san.fault("port-failure", op="read", sectors="0+1")
    assert "NOT consistent" in lab.atsfs("check", lab.url, check=False).stdout


@pytest.mark.parametrize("alua", ["announced", "quiet"])
@pytest.mark.parametrize("portal", [1, 2])
def test_a_standby_port_is_named_and_fails_no_check(tmp_path, alua, portal):
    with San(tmp_path, size="1G", portals=2, alua=alua) as san:
        san.fault("standby", portal=portal)
        urls, idle = ",".join(san.urls), san.urls[portal - 1]
        report = json.loads(succeed("qualify", urls, "--json", "--registrations", 4))
        assert report["checks"]["idle ports"]["detail"] == f"{idle} is standby"
        assert "active ports" in atsfs("format", idle).stderr
        succeed("format", urls)


def test_qualify_races_with_the_sessions_that_fit(tmp_path):
    with San(tmp_path, size="1G", admit=NAME, max_sessions_of_a_name=4) as san:
        assert qualify(san.url, *NAMED, "--registrations", 8) == (0, {})
        succeed("format", san.url, *NAMED)


def test_new_firmware_may_list_one_more_name(make_lab):
    lab = make_lab(size="16G", san_options={"portals": 2})
    with loaded(lab) as load:
        for portal in (1, 2):
            lab.san.fault("new-firmware", portal=portal)
            lab.san.fault("drop", portal=portal)
            load.wait_for_progress()
            lab.atsfs("ls", lab.url)


@pytest.mark.parametrize("guard", ["", "rejected_command_has_failed"])
def test_a_command_that_gets_a_reject_is_split(cast, without_guard, guard):
    lab = cast.lab(hosts=0, size="1G", san_options={"rejects_over": "256K"})
    without_guard(guard)
    host = lab.add_host()
    writer = cast.holder(host.mount / "image", "os.O_RDWR | os.O_CREAT | os.O_DIRECT")
    writer.do(f"block = mmap.mmap(-1, {MIB}); block.write(os.urandom({MIB}))")
    writer.begin(f"assert os.pwrite(f, block, 0) == {MIB}")
    if guard:
        wait_until(lambda: host.log_text().count("the target rejected") > 100, "it to be sent again and again")
        return
    assert writer.answer() is None
    writer.do(f"assert os.pread(f, {MIB}, 0) == block[:]")
    assert "keeps to 256 KiB" in host.log_text()


@pytest.mark.parametrize("fault, line", [
    ({"kind": "stall", "where": "inside"}, "has not answered WRITE (opcode 8Ah) of 56 sectors at sector"),
    ({"kind": "busy"}, "with BUSY or TASK SET FULL for")], ids=["hang", "busy"])
def test_a_command_that_does_not_end_is_logged(cast, fault, line):
    lab = cast.lab(hosts=1, size="1G")
    host = lab.hosts[0]
    writer = cast.holder(host.mount / "image").do("os.pwrite(f, b'a' * 28672, 0); os.fsync(f)")
    first = [event["ranges"][0][0] for event in lab.san.audit()
             if event.get("op") == "write" and event["ranges"][0][1] == 56][-1]
    lab.san.fault(**fault, op="write", sectors=f"{first}+56")
    writer.begin("os.pwrite(f, b'b' * 28672, 0)")
    wait_until(lambda: any(line in each and f"sector {first} " in each and lab.url in each
                           for each in host.log_text().splitlines()), "the line")
    lab.san.clear()
    assert writer.answer() is None
    writer.do("assert os.pread(f, 28672, 0) == b'b' * 28672")


@pytest.mark.parametrize("guard", ["", "high_lun_must_be_listed"])
def test_a_high_number_is_not_taken_for_another_lun(tmp_path, without_guard, guard):
    without_guard(guard)
    with San(tmp_path, size="1G", drops_high_byte_of_lun=True) as san:
        result = atsfs("format", san.url.removesuffix("0") + "256", "--skip-qualify")
        assert ("lists no LUN 256" in result.stderr) == (commands(san, "write") == 0) == (not guard)


def test_a_chap_secret_may_end_as_on_windows(tmp_path):
    (tmp_path / "secret").write_bytes(b"correct-horse-battery\r\n")
    with San(tmp_path / "san", size="1G", chap="joe:correct-horse-battery") as san:
        succeed("format", san.url.replace("://", "://joe@"), "--chap-secret-file", tmp_path / "secret")


def test_scst_gets_reservations_only_once_it_is_shown_cured(tmp_path):
    with San(tmp_path, size="1G", cache="protected", **SCST) as san:
        result = atsfs("qualify", san.url, "--registrations", 4)
        assert result.returncode == 3 and "not shown to be fit" in result.stdout
        result = atsfs("format", san.url)
        assert result.returncode == 1 and "--provoke" in result.stderr and "--fencing timed" in result.stderr
        assert qualify(san.url, "--fencing", "timed") == (0, {})
        succeed("format", san.url, "--provoke")
        assert "--skip-qualify" in atsfs("format", san.url, "--force").stderr


@pytest.mark.parametrize("guard", ["", "timed_volume_gets_no_reservation_command"])
@pytest.mark.parametrize("names", [[], NAMED], ids=["default_names", "given_name"])
def test_a_timed_volume_gets_nothing_that_blocks_scst(make_lab, without_guard, guard, names):
    lab = make_lab(hosts=0, size="1G", grace="2s", format_options=TIMED, san_options=SCST)
    without_guard(guard)
    before = commands(lab.san, "reserve_in", "reserve_out", "management")
    first, second = lab.add_host(options=names), lab.add_host()
    for command in ("status", "hosts", "check", "qualify"):
        assert lab.atsfs(command, lab.url, *names, check=False).stdout
    second.kill()
    lab.atsfs("evict", first.mount, second.name)
    first.stop()
    lab.atsfs("check", lab.url, "--repair", "--yes", *names)
    assert (commands(lab.san, "reserve_in", "reserve_out", "management") > before) == bool(guard)


@pytest.mark.parametrize("lio", [{"vendor": "LIO-ORG", "product": "disk01"}, {"company": 0x001405}],
                         ids=["by_vendor", "renamed"])
def test_a_timed_volume_on_lios_own_backstore_admits_one_host(make_lab, lio):
    lab = make_lab(hosts=0, size="1G", grace="2s", format_options=[*TIMED, "--skip-qualify"], san_options=lio)
    first = lab.add_host()
    with pytest.raises(RuntimeError, match="only one host can safely use this LUN"):
        lab.add_host()
    assert "only one host" in lab.atsfs("status", first.mount, check=False).stdout
    first.kill()
    lab.add_host()  # once it has taken the first over
    with San(lab.directory / "blank", size="1G", **lio) as blank:
        assert "user backstore" in atsfs("format", blank.url, *TIMED).stderr


def test_two_hosts_that_have_such_a_volume_already_can_be_restarted(make_lab, without_guard):
    without_guard("timed_volume_on_lio_has_one_host")
    lab = make_lab(size="1G", format_options=[*TIMED, "--skip-qualify"], san_options={"vendor": "LIO-ORG"})
    host = lab.hosts[0]
    host.environment = {"ATSFS_REMOVE_GUARD": ""}
    host.kill()
    host.start()
    assert "only one host" in host.log_text()
    assert os.listdir(host.mount) == os.listdir(lab.hosts[1].mount)
