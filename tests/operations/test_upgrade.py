"""`atsfs upgrade` on real processes: between versions, one host at a time."""

import contextlib
import os
import subprocess
import threading

from lab import Host
from mounted import MiB, opened
from processes import ROOT, program, wait_until

WITH_HOOKS = ROOT / "build-hooks/bin"
AS_NEWER = {"ATSFS_PLAYS_NEWER": "1"}


def atsfs(bin_directory, *arguments):
    return subprocess.run(
        [program("atsfs", bin_directory), *map(str, arguments)],
        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300,
    )


def refusal(bin_directory, *arguments):
    result = atsfs(bin_directory, *arguments)
    assert result.returncode == 1, result
    return result.stderr


def refused_mount(lab, bin_directory):
    host = Host("refused", lab.url, lab.directory / "refused", bin_directory=bin_directory)
    try:
        assert host.start(wait=False).wait_for_exit() == 1
    finally:
        host.remove()
    return host.log_tail(1)


class Guest:
    """Syncs numbered sectors into new blocks of its image, on whichever host it is run."""

    def __init__(self, name):
        self.name, self.synced, self.failure = name, 0, None

    def place(self, number):
        return number % 4000 * MiB + number // 4000 * 512

    def content(self, number):
        return f"{self.name} {number}".encode().ljust(512)

    def verify(self, host):
        with opened(host.mount / self.name, os.O_RDONLY) as image:
            for number in range(self.synced):
                assert os.pread(image, 512, self.place(number)) == self.content(number)

    def makes_progress(self):
        goal = self.synced + 10
        wait_until(lambda: self.failure or self.synced >= goal, f"{self.name} to write")
        assert not self.failure

    def _work(self, host, stopping):
        try:
            with opened(host.mount / self.name) as image:
                while not stopping.wait(0.005):
                    os.pwrite(image, self.content(self.synced), self.place(self.synced))
                    os.fsync(image)
                    self.synced += 1
        except OSError as error:
            self.failure = error

    def run_on(self, host):
        self.host, self._stopping = host, threading.Event()
        self._thread = threading.Thread(target=self._work, args=(host, self._stopping))
        self._thread.start()
        self.makes_progress()

    def stop(self):
        self._stopping.set()
        self._thread.join()


def test_hosts_are_upgraded_one_at_a_time_under_load(make_lab, monkeypatch):
    lab = make_lab(hosts=4, stale_window="5s", bin_directory=WITH_HOOKS)
    *hosts, dying = lab.hosts
    guests = [Guest(f"vm{number}") for number in range(3)]

    def listed(key):
        return {host["name"]: host[key] for host in lab.json("hosts")["hosts"] if host["state"] == "live"}

    def take_over(victim):
        victim.kill()
        lab.atsfs("evict", hosts[0].mount, victim.name)
        return lab.json("events")["events"][-1]["victim_version"]

    with contextlib.ExitStack() as running:
        for guest, host in zip(guests, hosts):
            running.callback(guest.stop)
            guest.run_on(host)
        features = ["dated_sizes", "merging_down", "leaf_use", "packs", "lone_pages", "advice", "diagnoses"]
        assert lab.json("status")["volume"]["features"] == features
        assert set(listed("version").values()) == {lab.atsfs("--version").stdout.split()[1]}
        monkeypatch.setenv(*next(iter(AS_NEWER.items())))  # for whatever starts from now on

        for turn, host in enumerate(hosts):
            for target in (hosts[0].mount, lab.url):
                assert f"{host.name} (atsfs" in refusal(WITH_HOOKS, "upgrade", target)
            neighbour = hosts[(turn + 1) % len(hosts)]
            for guest in guests:
                if guest.host is host:
                    guest.stop()
                    guest.verify(neighbour)
                    guest.run_on(neighbour)
            host.stop()
            host.start()
            assert listed("known_features")[host.name] > listed("known_features")[dying.name]

        assert f"lack it: {dying.name} (atsfs" in refusal(WITH_HOOKS, "upgrade", hosts[0].mount)
        assert "~newer" not in take_over(dying)
        assert "Switched on: feature_31" in lab.atsfs("upgrade", hosts[1].mount).stdout
        assert listed("features_in_use") == listed("known_features")
        with monkeypatch.context() as older:
            older.delenv(*AS_NEWER)
            assert "features that this atsfs lacks" in refused_mount(lab, WITH_HOOKS)
            assert "install a newer atsfs" in refusal(WITH_HOOKS, "check", lab.url)
        assert take_over(dying.start()) == listed("version")["h0"]
        for guest in guests:
            guest.makes_progress()

    for guest in guests:
        assert not guest.failure
        guest.verify(hosts[2])
    assert [host.state()["rejoins"] for host in hosts] == [0, 0, 0]
    lab.check()


def test_a_newer_daemon_switches_on_only_what_the_program_knows(make_lab, monkeypatch):
    lab = make_lab(hosts=0, bin_directory=WITH_HOOKS)
    with monkeypatch.context() as newer:
        newer.setenv(*next(iter(AS_NEWER.items())))
        host = lab.add_host()
    assert "already has every feature" in lab.atsfs("upgrade", host.mount).stdout
    host.stop()
    host.start()
