"""`atsfs qualify`, and its essentials in `atsfs format`, on our SAN and on tgt."""

import pytest
from storage_support import atsfs, qualify, succeed

import tgt
from san import San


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
        succeed("format", *tool, "--force", "--fencing", "timed", "--max-io-delay", "1m")
        assert san.status()["reservation_type"] == 0


def test_a_volume_in_use_is_not_disturbed(make_lab):
    lab = make_lab(hosts=1)
    before = lab.san.counters()["qualify"]
    assert qualify(lab.url, "--force") == (3, {})
    after = lab.san.counters()["qualify"]
    assert {kind for kind in after if after[kind] != before.get(kind)} == {"reserve_in", "other"}
