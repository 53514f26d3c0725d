"""Random histories of images with snapshots, on real daemons, against a model.

    PYTHONPATH=tools:tests python3 tests/operations/chain_campaign.py DIRECTORY SEED SECONDS

Each image is written, trimmed, resized, snapshotted and rolled back from three hosts. Chains of
streams follow it onto a plain file and onto the volume. Meanwhile daemons are killed and replaced,
and another file leaves its bytes in every block that it can.
"""

import errno
import json
import os
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from backups import atsfs, names, receive, send
from lab import Lab
from mounted import KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE, KiB, MiB, data_ranges, fallocate, opened, succeeds
from processes import wait_until

ZEROS = bytes(MiB)
PLACES = [0, 0, 0, 1, 1, 2, 3, 250, 505, 506, 1023, 4095]  # in MiB: several pages of the map
LENGTHS = [1, 511, 512, 4 * KiB, 4 * KiB, 5000, 64 * KiB, 200 * KiB, MiB, 2 * MiB + 1]


class Model:
    def __init__(self, size=0, blocks=()):
        self.size, self.blocks = size, dict(blocks)

    def copy(self):
        return Model(self.size, self.blocks)

    def block(self, index):
        return self.blocks.get(index, ZEROS)[:max(0, self.size - index * MiB)]

    def write(self, offset, data):
        self.size = max(self.size, offset + len(data))
        while data:
            index, at = divmod(offset, MiB)
            old, part = self.blocks.get(index, ZEROS), data[:MiB - at]
            self.blocks[index] = old[:at] + part + old[at + len(part):]
            offset, data = offset + len(part), data[len(part):]

    def clear(self, begin, end):
        for index, old in list(self.blocks.items()):
            first, last = max(begin - index * MiB, 0), min(end - index * MiB, MiB)
            if first < last:
                self.blocks[index] = old[:first] + bytes(last - first) + old[last:]

    def truncate(self, size):
        self.clear(size, self.size)
        self.size = size

    def check(self, path):
        with opened(path, os.O_RDONLY) as file:
            assert os.fstat(file).st_size == self.size, (path, os.fstat(file).st_size, self.size)
            shown = {index for begin, end in data_ranges(file) for index in range(begin // MiB, -(-end // MiB))}
            for index in shown | set(self.blocks):
                found, wanted = os.pread(file, MiB, index * MiB), self.block(index)
                if found != wanted:
                    wrong = [at for at, (a, b) in enumerate(zip(found, wanted)) if a != b] or [len(found)]
                    raise AssertionError(f"{path}: MiB {index}, {wrong[0]}..{wrong[-1]}: {found[wrong[0]:][:8]}")
                assert index in shown or not any(wanted), f"{path}: SEEK_DATA hides MiB {index}"


class History:
    def __init__(self, directory, mounts, name, seed):
        self.directory, self.mounts, self.name = directory, mounts, name
        self.dice, self.steps = random.Random(seed), []
        self.model, self.snapshots, self.taken, self.file = Model(), {}, 0, None
        self.bases = {}  # what each copy last received
        self.path().touch()

    def path(self, suffix=""):
        mount = self.dice.choice(self.mounts)
        self.steps.append(f"  on {mount}")
        return mount / (self.name + suffix)

    def place(self):
        unit = self.dice.choice([1, 512, 4 * KiB, 4 * KiB, MiB])
        return self.dice.choice(PLACES) * MiB + self.dice.randrange(0, MiB, unit), self.dice.choice(LENGTHS)

    def change(self, action):
        self.file = self.file or os.open(self.path(), os.O_RDWR)
        results = []
        wait_until(lambda: succeeds(lambda: results.append(action(self.file))), "the last writer to let go")
        return results[0]

    def close(self):
        if self.file:
            os.close(self.file)
        self.file = None

    def command(self, *arguments):
        """Another host may not have let go yet."""
        def run():
            done = atsfs(*arguments, check=False)
            assert done.returncode == 0 or "in use" in done.stderr or "try later" in done.stderr, done.stderr
            return done.returncode == 0
        wait_until(run, arguments)

    def write(self):
        offset, length = self.place()
        if self.dice.random() < 0.2:
            offset = self.model.size
        data = self.dice.randbytes(length) if self.dice.random() < 0.9 else bytes(length)
        self.steps.append(f"  {offset} {length}")
        self.model.write(offset, data)
        while data:  # a resize from another host can cut a write short
            count = self.change(lambda file: os.pwrite(file, data, offset))
            offset, data = offset + count, data[count:]

    def allocate(self):
        offset, length = self.place()
        mode = self.dice.choice([PUNCH_HOLE | KEEP_SIZE] * 3 + [ZERO_RANGE, ZERO_RANGE | KEEP_SIZE, 0, KEEP_SIZE])
        self.steps.append(f"  {mode:#x} {offset} {length}")
        try:
            self.change(lambda file: fallocate(file, mode, offset, length))
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP, error
            return
        if mode & (PUNCH_HOLE | ZERO_RANGE):
            self.model.clear(offset, offset + length)
        if not mode & KEEP_SIZE:
            self.model.size = max(self.model.size, offset + length)

    def truncate(self):
        size = self.dice.choice([self.place()[0]] * 3 + [max(0, self.model.size + self.dice.randrange(-9000, 9000))])
        self.steps.append(f"  {size}")
        self.change(lambda file: os.ftruncate(file, size))
        self.model.truncate(size)

    def resize(self):
        self.model.size = (self.model.size // 512 + self.dice.choice([1, 9, 3000])) * 512
        self.command("resize", self.path(), self.model.size)

    def take(self):
        self.taken += 1
        name = self.dice.choice([f"s{self.taken}", "again"])
        if name in self.snapshots or len(self.snapshots) > 7:
            return self.delete()
        self.command("snapshot", "create", self.path(f"@{name}"))
        self.snapshots[name] = self.model.copy()
        self.steps.append(f"  {name}")

    def some(self):
        name = self.dice.choice(sorted(self.snapshots))
        self.steps.append(f"  {name}")
        return name

    def delete(self):
        name = self.some()
        self.command("snapshot", "delete", self.path(f"@{name}"))
        del self.snapshots[name]
        self.bases = {copy: base for copy, base in self.bases.items() if base != name}
        assert not self.path(f"@{name}").exists()

    def roll_back(self):
        self.close()
        name = self.some()
        self.command("snapshot", "rollback", self.path(f"@{name}"))
        self.model = self.snapshots[name].copy()

    def read(self):
        self.model.check(self.path())

    def read_a_snapshot(self):
        name = self.some()
        self.snapshots[name].check(self.path(f"@{name}"))

    def diff(self):
        old, new, image = self.some(), self.some(), self.path()
        copy, wanted = self.snapshots[old].copy(), self.snapshots[new]
        copy.truncate(wanted.size)
        for extent in json.loads(atsfs("diff", f"{image}@{old}", f"{image}@{new}", "--json").stdout):
            begin, end = extent["offset"], extent["offset"] + extent["length"]
            copy.clear(begin, end)
            for index in () if extent["zero"] else range(begin // MiB, -(-end // MiB)):
                first = max(begin, index * MiB)
                copy.write(first, wanted.block(index)[first - index * MiB:end - index * MiB])
        assert all(copy.block(index) == wanted.block(index) for index in {*copy.blocks, *wanted.blocks})

    def back_up(self):
        name, is_plain = self.some(), self.dice.random() < 0.5
        base, copy = self.bases.get(is_plain), self.directory / self.name if is_plain else self.path("-copy")
        if base == name:
            return
        for other in names(copy) if copy.exists() and not is_plain else ():
            if other == name or other != base and self.dice.random() < 0.7:
                self.command("snapshot", "delete", f"{copy}@{other}")
        self.steps.append(f"  from {base} to {copy}")
        receive(copy, send(self.path(f"@{name}"), base))
        self.snapshots[name].check(copy if is_plain else self.path(f"-copy@{name}"))
        self.bases[is_plain] = name

    def copy_out(self):
        name, copy = self.some(), self.path("-cp")
        atsfs("cp", self.path(f"@{name}"), copy)
        self.snapshots[name].check(copy)
        wait_until(lambda: succeeds(copy.unlink), "the copy to be closed")

    def run(self, end):
        always = [self.write] * 8 + [self.allocate] * 4 + [self.take] * 4 + [self.truncate, self.read] * 2
        always += [self.resize, self.close]
        later = [self.roll_back, self.diff, self.back_up, self.read_a_snapshot] * 2 + [self.delete, self.copy_out]
        count = 0
        try:
            while time.monotonic() < end:
                step = self.dice.choice(always + later * bool(self.snapshots))
                self.steps.append(step.__name__)
                step()
                count += 1
        except BaseException as error:
            (self.directory / f"{self.name}.steps").write_text("\n".join(self.steps))
            print(self.name, "failed after", count, "steps:", repr(error), flush=True)
            raise
        finally:
            self.close()
        return count


def leave_dirt(host):
    image = host.mount / f"dirt-{host.name}"
    with opened(image) as file:
        for name in "ab":
            os.pwrite(file, b"\xee" * 8 * MiB, 0)
            atsfs("snapshot", "create", f"{image}@{name}")
    atsfs("snapshot", "delete", "--all", image)
    wait_until(lambda: succeeds(image.unlink), "the dirt to be closed")


def live(directory, mounts, name, seed, end):
    return History(directory, mounts, name, seed).run(end)


def run(lab, seed, seconds, images=4):
    """Returns the numbers of steps and of kills."""
    dice, kills, end = random.Random(seed), 0, time.monotonic() + seconds
    mounts = [host.mount for host in lab.hosts]
    # A process with a file open on a mount cannot start that mount's daemon: its child would close the file.
    with ProcessPoolExecutor(images) as pool:
        futures = [pool.submit(live, lab.directory, mounts, f"image{number}", f"{seed} {number}", end)
                   for number in range(images)]
        while not all(future.done() for future in futures):
            leave_dirt(dice.choice(lab.hosts))
            time.sleep(dice.uniform(0, 3))
            dice.choice(lab.hosts).kill_daemon().start()
            kills += 1
    steps = sum(future.result() for future in futures)
    lab.stop_hosts()
    lab.check()
    return steps, kills


if __name__ == "__main__":
    with Lab(Path(sys.argv[1]), hosts=3, size="8G") as lab:
        print("%d steps, %d kills" % run(lab, sys.argv[2], float(sys.argv[3])))
