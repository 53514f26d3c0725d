"""`atsfs qualify`, and its essentials in `atsfs format`, on our SAN and on tgt."""

import json
import os
import shutil
import sys
from pathlib import Path

import pytest
from storage_support import atsfs, qualify, succeed

import tgt
from san import San

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402

HOST_KEY = 0xA7 << 56 | 0x100


@pytest.fixture
def tgt_url(tmp_path):
    with tgt.serve(tmp_path, 1 << 30) as (url, _):
        yield url


def test_our_san_passes_through_two_portals_and_is_left_empty(tmp_path):
    with San(tmp_path, size="1T", portals=2) as san:
        assert qualify(",".join(san.urls)) == (0, {})
        succeed("format", san.url)


def test_tgt_is_refused_with_the_reasons(tgt_url):
    code, failures = qualify(tgt_url)
    assert code == 1
    assert "rejects" in failures["compare and write"]
    assert "APTPL" in failures["persistence"]
    assert "rejects" in failures["preempt and abort"]
    assert "can still WRITE SAME" in failures["reservation"]
    for fencing in ([], ["--fencing", "timed", "--max-io-delay", "1m"]):
        result = atsfs("format", tgt_url, *fencing)
        assert result.returncode == 1
        assert "not fit" in result.stderr and "COMPARE AND WRITE" in result.stderr


def test_a_lun_without_reservations_is_formatted_only_for_timed_fencing(tmp_path):
    with San(tmp_path, size="1T", reservations="none") as san:
        assert "reservation" in atsfs("format", san.url).stderr
        succeed("format", san.url, "--fencing", "timed", "--max-io-delay", "1m", "--new-lun")
        assert qualify(san.url, "--force", "--fencing", "timed") == (3, {})


def test_only_a_format_for_timed_fencing_ends_a_reservation(tmp_path):
    with San(tmp_path, size="1T", reservations="name") as san:
        tool = [san.url, "--initiator-name", "iqn.2027-01.com.example:admin"]
        succeed("format", *tool)
        assert atsfs("format", *tool).returncode == 1
        succeed("check", *tool)
        assert san.status()["reservation_type"] == 8
        succeed("format", *tool, "--force", "--fencing", "timed", "--max-io-delay", "1s")
        assert san.status()["reservation_type"] == 0


def changes(san):
    kinds = ("write", "write_same", "unmap", "compare_and_write", "reserve_out")
    return sum(host[kind]["commands"] for host in san.counters().values() for kind in kinds if kind in host)


@pytest.mark.parametrize("command", [["qualify"], ["format"], ["format", "--force", "--skip-qualify"]],
                         ids=" ".join)
def test_urls_of_two_luns_are_refused_before_anything_is_changed(tmp_path, command):
    with San(tmp_path / "one", size="1G", portals=2) as one, San(tmp_path / "other", size="1G") as other:
        for urls in ([one.urls[0], other.url], [*one.urls, other.url]):
            result = atsfs(*command, ",".join(urls))
            assert result.returncode == 1 and "give only paths to one LUN" in result.stderr
            assert changes(one) == changes(other) == 0


@pytest.mark.parametrize("command", [["qualify"], ["format"], ["format", "--skip-qualify"]], ids=" ".join)
@pytest.mark.parametrize("fencing", [[], ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"]],
                         ids=["keys", "no keys"])
def test_so_are_those_of_two_luns_with_one_serial_number(tmp_path, command, fencing):
    with San(tmp_path / "used", size="1G") as used:
        succeed("format", used.url, "--skip-qualify", *fencing)
        before = changes(used)
        (tmp_path / "blank").mkdir()
        shutil.copy(used.directory / "lun.json", tmp_path / "blank")
        with San(tmp_path / "blank", size="1G") as blank:
            result = atsfs(*command, f"{blank.url},{used.url}")
            assert result.returncode == 1 and "give only paths to one LUN" in result.stderr
            assert (changes(blank), changes(used)) == (0, before)


@pytest.mark.parametrize("fencing", [[], ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun"]],
                         ids=["reservations", "timed"])
def test_a_volume_whose_start_is_wiped_is_formatted_only_by_force(tmp_path, fencing):
    with San(tmp_path, size="1G") as san:
        succeed("format", san.url, *fencing)
        stranger = Initiator(san.url, "stranger")
        stranger.reserve_out(REGISTER, action_key=1)
        for sector in range(0, 4096, 8):
            stranger.write(sector, bytes(4096), fua=True)
        stranger.reserve_out(REGISTER, key=1)
        stranger.close()
        for skip in ([], ["--skip-qualify"]):
            result = atsfs("format", san.url, *fencing, *skip)
            assert result.returncode == 1 and "--force destroys it" in result.stderr
        succeed("format", san.url, *fencing, "--force", "--skip-qualify")


@pytest.mark.parametrize("command, sector", [(["qualify"], 128), (["qualify"], 1 << 20), (["format"], 500_000),
                                             (["format", "--skip-qualify"], 128)])
def test_qualify_spares_a_second_lun_whose_data_begins_later(tmp_path, command, sector):
    with San(tmp_path / "used", size="1G") as used:
        stranger = Initiator(used.url, "stranger")
        stranger.write(sector, b"data" * 1024, fua=True)
        stranger.close()
        before = changes(used)
        (tmp_path / "blank").mkdir()
        shutil.copy(used.directory / "lun.json", tmp_path / "blank")
        with San(tmp_path / "blank", size="1G") as blank:
            assert "give only paths to one LUN" in atsfs(*command, f"{blank.url},{used.url}").stderr
            assert changes(used) == before
            succeed(*command, blank.url)


def test_a_key_on_a_blank_lun_does_not_stand_in_for_the_checks(tmp_path):
    with San(tmp_path, size="1G", no_compare_and_write=True) as san:
        early = Initiator(san.url, "early")
        early.reserve_out(REGISTER, action_key=HOST_KEY)
        early.close()
        for force in ([], ["--force"]):
            result = atsfs("format", san.url, *force)
            assert result.returncode == 1 and "cannot be tested" in result.stderr


def test_a_volume_stands_in_only_for_the_checks_that_it_needed(tmp_path):
    with San(tmp_path / "timed", size="1G") as san:
        succeed("format", san.url, "--fencing", "timed", "--max-io-delay", "1s", "--new-lun", "--grace", "1s")
        result = atsfs("format", san.url, "--force")
        assert result.returncode == 1 and "--skip-qualify" in result.stderr
        succeed("format", san.url, "--force", "--skip-qualify")
        result = atsfs("format", san.url, "--force")
        assert result.returncode == 0 and "was not tested" in result.stderr


def test_a_volume_in_use_is_not_disturbed(make_lab):
    lab = make_lab(hosts=1)
    before = lab.san.counters()["qualify"]
    assert qualify(lab.url, "--force") == (3, {})
    after = lab.san.counters()["qualify"]
    assert {kind for kind in after if after[kind] != before.get(kind)} == {"reserve_in", "other", "read"}
    reads = {figure: after["read"][figure] - before["read"][figure] for figure in ("commands", "failed")}
    assert reads == {"commands": 1, "failed": 1}  # of sector 0, to see whether its fencing is timed


@pytest.mark.parametrize("vendor, product, warns", [
    ("SCST_FIO", "disk0", True), ("SCST_BIO", "disk0", True), ("TrueNAS", "iSCSI Disk", True),
    ("OTHER", "iSCSI Disk", False)])
def test_scst_is_warned_of_and_not_failed_for_its_name(tmp_path, vendor, product, warns):
    with tgt.serve(tmp_path, 1 << 30, inquiry=(vendor, product)) as (url, _):
        with open(tmp_path / "disk", "r+b") as disk:
            disk.write(b"data")  # so no check runs, which tgt would fail
        result = atsfs("qualify", url, "--report", tmp_path / "report")
    report = json.loads((tmp_path / "report").read_text())
    assert report["model"].startswith(f"{vendor} {product}")
    assert (result.returncode, report["verdict"]) == (3, "not tested")
    assert ("SCST's deadlock" in result.stdout) == bool(report["warnings"]) == warns


def test_the_report_of_an_unfit_lun_has_what_a_bug_needs(tgt_url, tmp_path):
    result = atsfs("qualify", tgt_url, "--json", "--report", tmp_path / "report")
    assert (result.returncode, result.stdout) == (1, (tmp_path / "report").read_text())
    report = json.loads(result.stdout)
    assert succeed("--version").strip() == f"atsfs {report['version']}"
    assert report["kernel"] == os.uname().release
    assert (report["verdict"], report["alua"]) == ("failed", False)
    assert report["limits"]["transfer_bytes"] > 0
    assert report["checks"]["compare and write"]["verdict"] == "failed"
    assert report["checks"]["zeroing"]["seconds"] > 0
    result = atsfs("qualify", tgt_url, "--report", tmp_path / "missing" / "report")
    assert (result.returncode, result.stdout) == (1, "") and "cannot write" in result.stderr
    result = atsfs("qualify", tgt_url, "--report", "/dev/null")  # as if it were a LUN's device
    assert (result.returncode, result.stdout) == (1, "") and "no ordinary file" in result.stderr


def test_the_report_has_no_chap_name_or_secret(tmp_path):
    name, secret = "iqn.2027-01.com.example.larkspur", "correct-horse-battery"
    (tmp_path / "right").write_text(secret)
    (tmp_path / "wrong").write_text(secret + "-staple")

    def report(url, secret_file, *options):
        result = atsfs("qualify", url, "--report", tmp_path / "report", "--fencing", "timed",
                       "--chap-secret-file", tmp_path / secret_file, *options)
        text = (tmp_path / "report").read_text()
        assert "larkspur" not in text and secret not in text + result.stdout + result.stderr
        return json.loads(text)

    with San(tmp_path / "san", size="1T", chap=f"{name}:{secret}", alua="announced") as san:
        url = san.url.replace("://", f"://{name}@")
        passed = report(url, "right")
        assert (passed["verdict"], passed["alua"], passed["warnings"]) == ("passed", True, [])
        assert "cannot log in" in report(url, "wrong")["error"]
        assert "cannot log in" in report(san.url, "wrong", "--initiator-name", name)["error"]
        for mistaken in (url + "x", url.replace("@", f"%{secret}@")):
            assert "refused" in report(mistaken, "right")["error"]
