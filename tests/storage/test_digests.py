"""No guest's data travels without digests, unless the operator accepts that."""


import pytest

from lab_host import Host
from processes import wait_until

NO_DIGESTS = {"arguments": ["--no-digests"]}
REFUSAL = "accept that risk with --allow-no-digests"


def test_a_target_with_no_digests_is_mounted_only_with_the_operators_word(make_lab):
    lab = make_lab(hosts=0, size="16G", san_options=NO_DIGESTS)
    host = Host("h0", lab.url, lab.directory / "h0")
    lab.hosts.append(host)
    with pytest.raises(RuntimeError):
        host.start()
    assert REFUSAL in host.log_text() and not host.is_mounted()
    host.options.append("--allow-no-digests")
    (host.start().mount / "image").write_text("served")


@pytest.mark.parametrize("restarts", [False, True], ids=["first_daemon", "next_daemon"])
def test_a_path_is_not_used_while_its_target_has_lost_its_digests(make_lab, restarts):
    lab = make_lab(hosts=1, size="16G", cache="protected")
    (host,) = lab.hosts
    (host.mount / "image").write_text("saved")
    if restarts:
        host.kill()
        host.start()
    lab.san.options.append("--no-digests")
    lab.san.restart()
    wait_until(lambda: REFUSAL in host.log_text(), "its refusal", 120)
    lab.san.options.remove("--no-digests")
    lab.san.restart()
    assert (host.mount / "image").read_text() == "saved"
    assert "a later mount will fail" not in host.log_text()
