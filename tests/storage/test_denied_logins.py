"""An array whose secret or list of initiators has changed keeps the sessions that it has, and denies new ones."""

import contextlib
from urllib.parse import urlsplit

import pytest

from lab_host import Host
from relay import Relay
from san import San


@pytest.mark.parametrize("options", [[], ["--allow-no-digests"]], ids=["digests", "no_digests_needed"])
def test_a_restart_is_refused_while_the_array_denies_the_same_login(make_lab, options):
    lab = make_lab(hosts=0, size="1G")
    port = urlsplit(lab.url).port
    with (San(lab.directory / "denying", size="1G", admit="iqn.2027-01.com.example:other") as denying,
          contextlib.closing(Relay(port)) as way):
        host = Host("h0", lab.url.replace(f":{port}/", f":{way.port}/"), lab.directory / "h0", options)
        lab.hosts.append(host)
        host.start()
        way.array_port = urlsplit(denying.url).port
        refusal = lab.atsfs("restart", "--check", host.mount, check=False)
        lab.atsfs("restart", "--check", "--force", host.mount)
        way.array_port = port
        lab.atsfs("restart", "--check", host.mount)
        host.stop()
    assert refusal.returncode == 1 and "not allowed in" in refusal.stderr
