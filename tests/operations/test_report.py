"""`atsfs report` has what a vendor asks for, and nothing that is secret or a guest's."""

import re

from lab import Host
from processes import wait_until

SECRET = "a-secret-of-16-b"
WRITE = "os.pwrite(f, b'private data' * 512 * 14, 0)"


def incidents(lab, kind):
    return [each for each in lab.json("report", lab.hosts[0].mount)["incidents"] if each["kind"] == kind]


def test_it_lists_failed_hung_and_slow_commands_also_during_a_stall(cast):
    lab = cast.lab(hosts=1)
    host, = lab.hosts
    guest = cast.holder(host.mount / "tenants-disk").do(WRITE)
    assert incidents(lab, "failed") == []

    lab.san.fault("medium-error", op="read", count=1, sectors="0+1")
    lab.atsfs("check", host.mount, check=False)
    failed, = incidents(lab, "failed")
    assert re.fullmatch(r"READ \(opcode 88h\) of \d+ sectors at sector 0", failed["command"])
    assert failed["detail"] == "sense 3/11/00, medium error: unrecovered read error"
    assert lab.san.listen[0] in failed["path"] and re.fullmatch(r"\d{4}-.* .*\.\d{3}Z", failed["first"])

    busy = lab.san.fault("busy", op="write", count=5)
    guest.do(WRITE)
    assert sum(each["count"] for each in incidents(lab, "busy")) == 5
    lab.san.clear(busy)

    stall = lab.san.fault("stall", where="inside")
    assert wait_until(lambda: incidents(lab, "unanswered"), "a hung command", 120)[0]["seconds"] >= 2
    lab.san.clear(stall)
    assert max(each["seconds"] for each in wait_until(lambda: incidents(lab, "slow"), "its end", 120)) >= 1

    lab.san.fault("drop")
    wait_until(lambda: incidents(lab, "path down"), "the path's end", 120)
    text = lab.atsfs("report", host.mount).stdout
    assert "failed: READ (opcode 88h)" in text and "ATSFS SIMULATED SAN" in text and re.search(r"linux +\d", text)
    assert "tenants-disk" not in text and "private" not in text


def test_it_has_no_login_and_says_what_it_lacks(cast, tmp_path, monkeypatch):
    (secret := tmp_path / "chap-file").write_text(SECRET)
    lab = cast.lab(hosts=0)
    lab.san.options += ["--chap", f"chap-user:{SECRET}"]
    lab.san.restart()
    host = Host("kvm1", lab.san.url.replace("://", "://chap-user@"), tmp_path / "kvm1", ["--chap-secret-file", secret])
    cast.callback(host.remove)
    host.start()
    for options in [], ["--json"]:
        text = lab.atsfs("report", host.mount, *options).stdout
        assert lab.san.listen[0] in text and SECRET not in text and "chap-" not in text

    host.pause()
    try:
        asked = lab.atsfs("report", host.mount, check=False)
    finally:
        host.resume()
    assert asked.returncode == 1 and "This is incomplete" in asked.stdout and "linux" in asked.stdout
