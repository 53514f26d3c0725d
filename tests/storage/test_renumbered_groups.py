"""A host's address comes to lead to another portal group, and the array admits no further name."""

import contextlib
from urllib.parse import urlsplit

import pytest
from relay import Relay
from test_initiator_names import NAME, NAMED, late_writes, writes_in_the_fabric

from lab import Host

PEER = "iqn.2027-01.com.example:peer"


def host_behind_a_relay(cast, array):
    names = [NAME, f"{NAME}:path2", f"{NAME}:observer", f"{NAME}:observer:path2", PEER, f"{PEER}:observer",
             f"{PEER}:observer:at-2aceaf13"]
    if array == "initiator":  # for the format
        names.append(f"{NAME}:observer:at-55d97f4d")
    lab = cast.lab(hosts=0, size="16G", cache="protected", format_options=[*NAMED, "--skip-qualify"], grace="120s",
                   stale_window="120s", san_options={"portals": 2, "reservations": array,
                                                     "arguments": [f"--admit={name}" for name in names]})
    port = urlsplit(lab.san.urls[0]).port
    relay = cast.enter_context(contextlib.closing(Relay(port)))
    url = lab.san.urls[0].replace(f":{port}/", f":{relay.port}/")
    lab.hosts.append(Host("h0", url, lab.directory / "h0", ["--sessions", "2", "--workers", "0", *NAMED]))
    return lab, lab.hosts[0].start(), relay


@pytest.mark.parametrize("array", ["nexus", "port"])
def test_a_restart_keeps_the_guests_of_a_host_whose_group_is_renumbered(cast, array):
    lab, host, relay = host_behind_a_relay(cast, array)
    guest = cast.holder(host.mount / "image")
    for url, content in zip(lab.san.urls[::-1], (b"there", b"again"), strict=True):
        guest.do(f"os.pwrite(f, {content}, 0); os.fsync(f)")
        relay.array_port = urlsplit(url).port
        host.kill_daemon().start()
        assert guest.ask("os.pread(f, 5, 0)") == content


@pytest.mark.parametrize("array", ["nexus", "name", "port", "initiator"])
def test_its_names_let_in_no_write_that_is_on_its_way_to_the_old_group(cast, array):
    lab, host, relay = host_behind_a_relay(cast, array)
    with writes_in_the_fabric(lab, host):
        host.pause()
        lab.san.fault("cut-off", host="h0", portal=1)
        lab.atsfs("evict", lab.san.urls[1], "h0", "--initiator-name", PEER)
        host.kill()
        relay.array_port = urlsplit(lab.san.urls[1]).port
        with contextlib.suppress(RuntimeError):
            host.start()
        assert lab.san.held()
        assert late_writes(lab) == []
        assert host.is_mounted() or array in ("name", "initiator")
