"""Backs a guest up again and again, while it migrates, its daemons are killed and its hosts die.

    PYTHONPATH=tools:tests python3 tests/guests/backup_campaign.py --backups 50

Each backup is an incremental stream, from any host, onto a plain file and onto the volume. Both
must then equal the snapshot, and hold a sound ext4 with all that the guest had synced by then.
"""

import argparse
import collections
import hashlib
import itertools
import random
import re
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import Lab, scratch_parent
from machines import FILE, MOUNT, VHOST, Fleet, exported_file
from processes import program, wait_until

DISKS = {"mount": MOUNT, "file": FILE, "socket": VHOST}
SIZE = "64M"
COPY = "backups/copy"  # in a directory that is not there while its host is unmounted
# File N has its MD5 in its name, and is announced once it is durable.
LOAD = """mount -t ext4 -o discard /dev/vda /mnt; n={first}
while dd if=/dev/urandom of=/mnt/new bs=5000 count=$((RANDOM % 60 + 1)) conv=fsync 2>/dev/null &&
  rm -f /mnt/files/$((n - 20))-* && mv /mnt/new /mnt/files/$n-$(md5sum </mnt/new | cut -c-32) && sync /mnt/files
do echo "saved $n."; n=$((n + 1)); done && echo the load has failed &"""


def run(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert done.returncode == 0, f"{command}:\n{done.stdout}{done.stderr}"


def check_filesystem(restored, last_saved):
    """It replays the journal, as a mount would."""
    run("e2fsck", "-p", "-E", "journal_only", restored)
    run("e2fsck", "-fn", restored)
    with tempfile.TemporaryDirectory() as directory:
        run("debugfs", "-R", f"rdump /files {directory}", restored)
        files = {path.name: hashlib.md5(path.read_bytes()).hexdigest() for path in Path(directory, "files").iterdir()}
    assert all(name.endswith(f"-{digest}") for name, digest in files.items()), files
    assert max(int(name.partition("-")[0]) for name in files) >= last_saved, (files, last_saved)


class Campaign:
    def __init__(self, fleet, disk, seed):
        self.fleet, self.lab, self.disk = fleet, fleet.lab, disk
        self.dice, self.backups_dice = random.Random(seed), random.Random(-seed)
        self.tally = collections.Counter()
        self.plain = self.lab.directory / "backup.raw"
        self.guest = None

    def last_saved(self):
        lines = [line for machine in self.fleet.machines for line in list(machine.console)]
        return max((int(match[1]) for line in lines if (match := re.fullmatch(r"saved (\d+)\.", line))), default=0)

    def wait_for_progress(self):
        goal = self.last_saved() + 2
        wait_until(lambda: self.last_saved() >= goal, "the guest to save a file", 300)

    def boot(self, host):
        self.guest = self.fleet.boot(host, self.disk)
        self.guest.send(LOAD.format(first=self.last_saved() + 1))
        self.wait_for_progress()

    def another_host(self):
        return self.dice.choice([host for host in self.lab.hosts if host is not self.guest.host])

    def migrate(self):
        source, target = self.guest, self.fleet.target(self.another_host(), self.disk)
        source.migrate_to(target)
        self.guest = target
        self.wait_for_progress()
        source.kill()

    def kill_a_daemon(self):
        self.dice.choice(self.lab.hosts).kill_daemon().start()

    def kill_its_host(self):
        """The guest boots on another."""
        host = self.guest.host
        self.guest.process.kill()
        host.remove()
        self.guest.kill()
        exported_file(host, "disk").unlink(missing_ok=True)
        other = self.another_host()
        host.start()
        self.boot(other)

    def disturb(self, has_ended):
        faults = [self.migrate, self.kill_a_daemon, self.kill_its_host, self.migrate, self.kill_a_daemon]
        for fault in itertools.cycle(faults):
            if has_ended.is_set():
                return
            fault()
            self.tally[fault.__name__] += 1

    def insist(self, step):
        """Does `step(mount)` on any host. Only a death since it began excuses a failure."""
        def daemons():
            return [host.pid if host.is_mounted() else None for host in self.lab.hosts]

        def attempt():
            host = self.backups_dice.choice(self.lab.hosts)
            wait_until(host.is_mounted, f"{host.name} to come back", 300)
            try:
                step(host.mount)
            except (OSError, RuntimeError) as failure:
                if None not in at_first and daemons() == at_first:
                    raise
                self.tally["steps tried again"] += 1
                print(f"trying again: {failure}".strip())
                return False
            return True

        at_first = daemons()
        wait_until(attempt, "a step of the backup to succeed", 300)

    def has(self, image, name):
        return name in [row["name"] for row in self.lab.json("snapshot", "list", image)]

    def transfer(self, mount, target, base, name):
        send = [program("atsfs"), "send", *(["-i", base] if base else []), mount / f"disk@{name}"]
        with subprocess.Popen(send, stdout=subprocess.PIPE) as sender:
            done = subprocess.run([program("atsfs"), "receive", "--force", target], stdin=sender.stdout,
                                  capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(done.stderr)

    def back_up(self, base, name):
        def take(mount):
            if not self.has(mount / "disk", name):
                self.lab.atsfs("snapshot", "create", mount / f"disk@{name}")

        tries = itertools.count()

        def copy_on_the_volume(mount):
            if (mount / COPY).exists() and self.has(mount / COPY, name):
                return
            if next(tries) > 0 and base:
                self.lab.atsfs("snapshot", "rollback", mount / f"{COPY}@{base}")
            self.transfer(mount, mount / COPY, base, name)

        def compare(mount):
            """By another process: a daemon that ours starts would wait to close our descriptors."""
            for copy in (self.plain, mount / COPY, mount / f"{COPY}@{name}"):
                done = subprocess.run(["cmp", mount / f"disk@{name}", copy], capture_output=True, text=True)
                assert done.returncode != 1, done.stdout + done.stderr
                if done.returncode != 0:
                    raise RuntimeError(done.stderr)

        def forget(mount):
            for image in (mount / "disk", mount / COPY):
                if base and self.has(image, base):
                    self.lab.atsfs("snapshot", "delete", f"{image}@{base}")

        saved = self.last_saved()
        self.insist(take)
        self.insist(lambda mount: self.transfer(mount, self.plain, base, name))
        self.insist(copy_on_the_volume)
        self.insist(compare)
        restored = self.lab.directory / "restored.raw"
        self.lab.atsfs("cp", "--force", self.plain, restored)
        check_filesystem(restored, saved)
        self.insist(forget)
        self.tally["backups"] += 1

    def run(self, backups):
        """At least so many, and until every kind of fault has come."""
        with tempfile.TemporaryDirectory() as root:
            Path(root, "files").mkdir()
            run("mke2fs", "-q", "-t", "ext4", "-b", "4096", "-d", root, self.fleet.create_image(self.disk, size=SIZE))
        (self.lab.hosts[0].mount / COPY).parent.mkdir()
        has_ended = threading.Event()
        # A guest dies with the thread that has started it.
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.boot, self.lab.hosts[0]).result()
            faults, base = pool.submit(self.disturb, has_ended), None
            try:
                while (self.tally["backups"] < backups or not self.tally["kill_its_host"]) and not faults.done():
                    name = f"night{self.tally['backups']}"
                    self.back_up(base, name)
                    base = name
                    self.wait_for_progress()
            finally:
                has_ended.set()
                faults.result()
        assert not any(machine.said("the load has failed") for machine in self.fleet.machines)
        self.lab.check()


def run_alone(name, backups, seed):
    with (tempfile.TemporaryDirectory(dir=scratch_parent()) as directory,
          Lab(Path(directory, "lab"), hosts=3, size="16G", latency="200us") as lab,
          Fleet(lab, directory) as fleet):
        campaign = Campaign(fleet, DISKS[name], seed)
        try:
            campaign.run(backups)
        except BaseException:
            print(fleet.consoles(), *(host.log_tail() for host in lab.hosts), sep="\n")
            raise
        finally:
            print(f"{name}:", ", ".join(f"{count} {what}" for what, count in campaign.tally.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--backups", type=int, default=50, help="for each kind of disk")
    parser.add_argument("--disks", nargs="+", choices=DISKS, default=list(DISKS))
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ThreadPoolExecutor(len(options.disks)) as pool:
        list(pool.map(lambda name: run_alone(name, options.backups, options.seed), options.disks))
    print("Every restore equals its snapshot, and has a sound filesystem.")


if __name__ == "__main__":
    main()
