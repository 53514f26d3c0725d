"""Kills daemons under loaded guests on both front ends, many of them in mid-migration.

    PYTHONPATH=tools python3 tests/guests/restart_campaign.py --kills 200

No guest may see an error, no migration may fail, and at the end each guest checks every block.
"""

import argparse
import collections
import random
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import Lab, scratch_parent
from lab_host import RESTART
from machines import MOUNT, VHOST, Disk, Fleet

DISKS = [MOUNT, Disk("blockdev", "qcow2", "auto-read-only=on"), VHOST]


class Campaign:
    """One guest goes back and forth between two hosts, for as long as the killing lasts."""

    def __init__(self, fleet, disk, seed):
        self.fleet, self.disk, self.random = fleet, disk, random.Random(seed)
        self.tally, self.is_migrating = collections.Counter(), False

    def run(self, kills):
        self.fleet.create_image(self.disk)
        guest = self.fleet.wake(self.fleet.lab.hosts[0], self.disk).start_load()
        self.travel(guest, kills).finish_load()
        self.fleet.lab.check()

    def kill(self, host):
        time.sleep(self.random.uniform(0, 0.3))
        self.tally.update({"kills": 1, "of them in mid-migration": int(self.is_migrating)})
        host.kill_daemon(self.random.choice([signal.SIGKILL, RESTART])).start()

    def migrate(self, source):
        host = next(host for host in self.fleet.lab.hosts if host is not source.host)
        target = self.fleet.target(host, self.disk)
        self.is_migrating = True
        source.migrate_to(target)
        self.is_migrating = False
        self.tally["migrations"] += 1
        target.wait_for_progress()
        source.kill()
        return target

    def travel(self, guest, kills):
        """Either daemon may die at any moment."""
        has_ended = threading.Event()

        def keep_killing():
            while not has_ended.is_set():
                self.kill(self.random.choice(self.fleet.lab.hosts))

        with ThreadPoolExecutor(1) as pool:
            killer = pool.submit(keep_killing)
            try:
                while self.tally["kills"] < kills and not killer.done():
                    guest = self.migrate(guest)
            finally:
                has_ended.set()
            killer.result()
        return guest


def run(disk, kills, seed):
    with (tempfile.TemporaryDirectory(dir=scratch_parent()) as directory,
          Lab(Path(directory, "lab"), hosts=2, size="16G", latency="200us") as lab,
          Fleet(lab, directory) as fleet):
        campaign = Campaign(fleet, disk, seed)
        try:
            campaign.run(kills)
        except BaseException:
            print(fleet.consoles(), *(host.log_tail() for host in lab.hosts), sep="\n")
            raise
        finally:
            print(f"{disk}:", ", ".join(f"{count} {what}" for what, count in campaign.tally.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--kills", type=int, default=200, help="for each kind of disk")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ThreadPoolExecutor(len(DISKS)) as pool:
        list(pool.map(lambda disk: run(disk, options.kills, options.seed), DISKS))
    print("No guest saw an error, and every block is right.")


if __name__ == "__main__":
    main()
