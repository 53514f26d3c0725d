"""atsfs on an array that we did not write."""

import concurrent.futures
import contextlib
import difflib
import errno
import json
import os
import subprocess

import pytest
from relay import Relay
from storage_support import atsfs, qualify, succeed

from lab import Host
from lio import Lio, url_through
from processes import program, wait_until
from san import San

MIB = 1 << 20
SITE = "iqn.2027-01.com.example"


def test_the_simulated_array_answers_as_lio_does(tmp_path):
    def transcript(url):
        return subprocess.check_output([program("scsi-transcript"), url], text=True).splitlines()

    with San(tmp_path / "san", size="1G", reservations="name", no_login_attention=True) as san:
        simulated = transcript(san.url)
    with Lio(tmp_path / "lio", "iblock") as lio:
        real = transcript(lio.url)
    assert "the old ISID writes after that: good" in real
    assert simulated == real, "\n".join(difflib.unified_diff(simulated, real, lineterm=""))


def test_lio_qualifies_with_its_user_backstore(tmp_path):
    with Lio(tmp_path) as lio:
        assert qualify(lio.url, "--registrations", 64) == (0, {})
        assert qualify(lio.url, "--fencing", "timed") == (0, {})


def test_lios_iblock_backstore_fails_on_nothing_but_its_race(tmp_path):
    """Debian's kernel may get the fix, so the verdict on that one check is left open."""
    with Lio(tmp_path, "iblock", size=16 * MIB) as lio:
        lio.limit_writes(8_000_000)  # at this rate PREEMPT AND ABORT alone lets writes land
        code, failures = qualify(lio.url, "--registrations", 4)
    assert (code, set(failures)) in [(1, {"race after fencing"}), (0, set())], failures


def test_timed_fencing_is_no_way_round_that_race(tmp_path):
    with Lio(tmp_path, "iblock", size=16 * MIB) as lio:
        code, failures = qualify(lio.url, "--fencing", "timed")
    assert (code, set(failures)) == (1, {"race after a notice"})


def test_large_sectors_are_refused(tmp_path):
    with Lio(tmp_path, "iblock", sector_bytes=4096) as lio:
        for command in ("qualify", "format", "check"):
            result = atsfs(command, lio.url)
            assert result.returncode != 0 and "4096-byte sectors" in result.stderr


@pytest.fixture
def cluster(tmp_path):
    """Three hosts that LIO admits by name. The first reaches it through a relay, and only that
    one's extra sessions are admitted too."""
    names = [f"{SITE}:h{number}" for number in range(3)]
    admitted = [*names, *(f"{name}:observer" for name in names), *(f"{names[0]}:path{n}" for n in (2, 3, 4))]
    with contextlib.ExitStack() as cleanup:
        lio = cleanup.enter_context(Lio(tmp_path / "lio", initiators=admitted))
        relay = cleanup.enter_context(contextlib.closing(Relay(lio.port)))
        tool = [lio.url, "--initiator-name", names[1]]
        succeed("format", *tool, "--stale-window", "10s", "--new-lun")
        hosts = []
        for number, name in enumerate(names):
            url = url_through(relay.port) if number == 0 else lio.url
            host = Host(f"h{number}", url, tmp_path / f"h{number}", ["--initiator-name", name])
            cleanup.callback(lambda host=host: print(f"---- {host.name}\n{host.log_tail()}"))
            cleanup.callback(host.remove)
            hosts.append(host.start())
        yield hosts, relay, tool


def write_durably(descriptor, data, offset):
    os.pwrite(descriptor, data, offset)
    os.fsync(descriptor)


def grow(host):
    with open(host.mount / f"{host.name}.raw", "wb", buffering=0) as image:
        for block in range(24):
            write_durably(image.fileno(), f"{host.name}{block:06}".encode() * 512, block * MIB)


def assert_grown(reader, writer):
    with open(reader.mount / f"{writer.name}.raw", "rb", buffering=0) as image:
        for block in range(24):
            expected = f"{writer.name}{block:06}".encode() * 512 + bytes(4096)
            assert os.pread(image.fileno(), 8192, block * MIB).ljust(8192, b"\0") == expected


def write_once_free(path, data):
    def attempt():
        try:
            with open(path, "r+b", buffering=0) as image:
                write_durably(image.fileno(), data, 0)
            return True
        except OSError as error:
            if error.errno not in (errno.EBUSY, errno.EAGAIN):
                raise
            return False

    wait_until(attempt, f"{path} to be taken over", 180)


def take_over_with_a_write_on_its_way(victim, peer, relay, name, rejoin_first):
    rejoins = victim.state()["rejoins"]
    descriptor = os.open(victim.mount / name, os.O_RDWR | os.O_CREAT)
    with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as cleanup:
        write_durably(descriptor, b"old " * 2048, 0)
        wait_until(lambda: victim.state()["paths"][0]["sessions"] == 4, "all of its sessions")
        connections = list(relay.connections)
        cleanup.callback(victim.kill)  # on failure, so that the writer does not wait for ever
        for connection in connections:
            connection.hold()
        late = pool.submit(write_durably, descriptor, b"late" * 1024, 0)

        def carriers():
            return [each for each in connections if b"late" * 1024 in each.held]

        wait_until(carriers, "the write to leave the host")
        victim.pause()
        (carrier,) = carriers()
        write_once_free(peer.mount / name, b"new " * 1024)

        for connection in connections:
            connection.hang_up_on_host() if rejoin_first else connection.release()
        if not rejoin_first:
            wait_until(lambda: carrier.answers, "LIO to answer the late commands")
        victim.resume()
        assert late.exception(120).errno == errno.EIO
        victim.wait_for_rejoin(rejoins + 1, 120)
        if rejoin_first:
            for connection in connections:
                connection.release()
        cleanup.pop_all()
    with contextlib.suppress(OSError):
        os.close(descriptor)
    for host in (victim, peer):
        assert (host.mount / name).read_bytes() == b"new " * 1024 + b"old " * 1024


def test_a_cluster_grows_hands_over_and_survives_a_paused_host(cluster):
    hosts, relay, tool = cluster
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(grow, hosts))

    with open(hosts[1].mount / "moved.raw", "wb", buffering=0) as source:
        write_durably(source.fileno(), b"from the source", 0)
        succeed("handoff", hosts[1].mount / "moved.raw", "--to", "h2")
        with open(hosts[2].mount / "moved.raw", "r+b", buffering=0) as target:
            assert target.read() == b"from the source"
            write_durably(target.fileno(), b"from the target", 0)

    # An observer that shared h1's name would shut h1 out when it left.
    assert json.loads(succeed("hosts", *tool, "--json"))["hosts"]
    take_over_with_a_write_on_its_way(hosts[0], hosts[1], relay, "first.raw", rejoin_first=False)
    take_over_with_a_write_on_its_way(hosts[0], hosts[2], relay, "second.raw", rejoin_first=True)

    hosts[2].restart()
    for reader, writer in zip(hosts, hosts[1:] + hosts[:1]):
        assert_grown(reader, writer)
    assert hosts[1].state()["rejoins"] == 0
    for host in hosts:
        host.stop()
    assert json.loads(succeed("check", *tool, "--json"))["consistent"]
