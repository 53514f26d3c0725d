"""The reserve of zeroed regions: what it gives guests, what it costs them, and its end."""

import json
import os
import shutil
import sqlite3
import subprocess
import time
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

from contest import OURS, WrongAnswer
from lab import Lab
from san import San
from scenarios_growth import Storm
from storage_daemon import StorageDaemon
from subjects import MIB, wait_for_reserve

GIB = 1 << 30
IDLE_SECONDS = 600
ARRAY = {"audit": "off", "zeroing_rate": "1G"}
SCATTERED_WRITES = 10_240


def run(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def timed(*commands):
    began = time.monotonic()
    for command in commands:
        command() if callable(command) else run(*command)
    return time.monotonic() - began


def fio(image, *options):
    text = run(
        *("fio", "--name=guest", f"--filename={image}", "--allow_file_create=0", "--direct=1"),
        *("--fallocate=none", "--ioengine=libaio", "--output-format=json", *options),
    )
    return json.loads(text[text.index("{") :])["jobs"][0]["write"]


@contextmanager
def loop_device(image):
    device = run("losetup", "--find", "--show", "--direct-io=on", image).strip()
    try:
        yield device
    finally:
        run("losetup", "--detach", device)


@contextmanager
def ext4_on(image, directory):
    # Not through the loop device: QEMU 7.2's FUSE export corrupts writes that overlap.
    run("mkfs.ext4", "-q", "-E", "nodiscard,lazy_journal_init=1", image)
    directory.mkdir(exist_ok=True)
    with loop_device(image) as device:
        run("mount", "-o", "noinit_itable", device, directory)
        try:
            yield directory
        finally:
            run("umount", directory)


class Works:
    """What guests do first with a new disk. Each method returns its seconds."""

    TITLES = {
        "mkfs": "mkfs of 2 TiB",
        "install": "an OS install",
        "database": "a growing database",
        "restore": "a restore of 3 GiB",
        "scatter": f"{SCATTERED_WRITES:,} random 4 KiB writes",
    }

    def __init__(self, contest, home):
        self.home, self.shrink = home, contest.scaled(1, 64)
        trees = contest.scaled(["include", "bin", "sbin", "lib/python3"], ["include/linux"])
        run("tar", "cf", home / "os.tar", "-C", "/usr", *trees)

    def image_bytes(self, work):
        return 2048 * GIB // self.shrink if work == "mkfs" else 100 * GIB

    def mkfs(self, image):
        with loop_device(image) as device:
            return timed(("mkfs.ext4", "-q", "-E", "nodiscard", device))

    def install(self, image):
        with ext4_on(image, self.home / "guest") as root:
            return timed(("tar", "xf", self.home / "os.tar", "-C", root), ("sync", "-f", root))

    def database(self, image):
        def grow():
            database = sqlite3.connect(root / "database", isolation_level=None)
            database.executescript(
                "pragma journal_mode=wal; pragma synchronous=full; create table rows(data)"
            )
            for _ in range(600 // self.shrink):
                database.execute("insert into rows values (randomblob(131072))")
            database.close()

        with ext4_on(image, self.home / "guest") as root:
            return timed(grow)

    def restore(self, image):
        size = f"--size={3072 // self.shrink}m"
        return self._write(image, "--rw=write", "--bs=256k", "--iodepth=16", size)

    def scatter(self, image):
        amount = f"--io_size={4 * SCATTERED_WRITES // self.shrink}k"
        return self._write(image, "--rw=randwrite", "--bs=4k", "--iodepth=32", amount)

    def _write(self, image, *options):
        is_ours = image.parent.name != OnThick.name  # QEMU's export does give wrong answers
        options += ("--verify=crc32c", "--verify_state_save=0", f"--do_verify={is_ours:d}")
        try:
            return fio(image, *options)["runtime"] / 1000
        except subprocess.CalledProcessError as error:
            raise WrongAnswer(f"{image}: {error.stderr}") from error


class OnThick:
    """Each image has a new array, as each of ours has new blocks."""

    name = "thick"

    def __init__(self, contest, home):
        self.latency, self.home = contest.latency, home / "thick"

    @contextmanager
    def image(self, size):
        with ExitStack() as stack:
            self.home.mkdir()
            stack.callback(shutil.rmtree, self.home)
            array = San(self.home / "san", "4T", latency=self.latency, cache="protected", **ARRAY)
            stack.enter_context(array)
            daemon = StorageDaemon(False, "protected")
            stack.callback(daemon.stop)
            daemon.log_in(array.url, "h0")
            daemon.add_thick(0, size)
            daemon.export("fuse", self.home / "image", 1)
            yield self.home / "image"


class OnAtsfs(Lab):
    """Two hosts, of which the first fills the reserve."""

    def __init__(self, contest, home, name, mount_options=()):
        options = contest.options
        super().__init__(
            home / name,
            0,
            contest.scaled(options.size, "64G"),
            latency=contest.latency,
            cache="protected",
            format_options=options.format_option,
            mount_options=[*options.mount_option, *mount_options],
            san_options=ARRAY,
            bin_directory=options.older_programs.get(name, options.programs),
        )
        self.name = name

    def start(self):
        super().start()
        self.filler, self.other = self.add_host(), self.add_host()
        return self

    @contextmanager
    def image(self, size, host=None):
        host = host or self.other
        with open(host.mount / "image", "wb") as image:
            image.truncate(size)
        yield host.mount / "image"
        os.unlink(host.mount / "image")
        while host.counters()["volume_used_bytes"] > 0:
            time.sleep(0.1)


@contextmanager
def home_of(contest):
    home = contest.options.scratch / "reserve"
    home.mkdir()
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, home)
        yield home, stack


def turns(contest, subjects):
    """Unlike Contest.turns, this does not wait for the reserve."""
    return (subject for _ in contest.rounds() for subject in contest.in_order(subjects))


def first_use(contest):
    """New disks on an array that zeroes 1 GiB/s, after ten idle minutes; then past the reserve."""
    with home_of(contest) as (home, stack):
        works, chosen = Works(contest, home), contest.options.subjects
        ours = [stack.enter_context(OnAtsfs(contest, home, name)) for name in OURS if name in chosen]
        contest.say("idling")
        end = time.monotonic() + IDLE_SECONDS
        for subject in ours:
            wait_for_reserve([subject.filler], end - time.monotonic())
        for subject in turns(contest, [OnThick(contest, home)] * ("thick" in chosen) + ours):
            seconds = {}
            for work in Works.TITLES:
                with subject.image(works.image_bytes(work)) as image:
                    seconds[f"{work}_s"] = getattr(works, work)(image)
            contest.record(subject, **seconds)
        for subject in ours:
            if subject.name == "atsfs":
                contest.record(subject, **run_out(works, subject, contest.scaled(100, 2)))


def run_out(works, subject, most_disks):
    """Random writes into one new disk after another, until the host zeroes most blocks itself."""
    host, had = subject.other, subject.json("status")["space"]["zeroed_ahead_bytes"]
    start = host.counters()
    for number in range(most_disks):
        with open(image := host.mount / f"image-{number}", "wb") as file:
            file.truncate(works.image_bytes("scatter"))
        before, seconds, after = host.counters(), works.scatter(image), host.counters()
        zeroed, taken = (after[name] - before[name] for name in ("blocks_zeroed", "first_writes"))
        if 2 * zeroed > taken:
            break
    return {
        "reserve_gib": had / GIB,
        "lasted_gib": (before["first_writes"] - start["first_writes"]) * MIB / GIB,
        "run_out_s": seconds,
    }


def while_filling(contest):
    """A busy guest on the host that fills the reserve, against the same with no reserve."""
    runtime = f"--runtime={contest.scaled(3000, 300)}ms"
    with home_of(contest) as (home, stack):
        filling = stack.enter_context(OnAtsfs(contest, home, "filling"))
        without = stack.enter_context(OnAtsfs(contest, home, "without", ["--zero-ahead", "0"]))
        images = {}
        for lab in (filling, without):
            images[lab] = stack.enter_context(lab.image(32 * MIB, lab.filler))
            fio(images[lab], "--rw=write", "--bs=1m")
        for lab in turns(contest, [filling, without]):
            before = lab.filler.counters()["blocks_zeroed_ahead"]
            job = fio(images[lab], "--rw=randwrite", "--bs=4k", "--iodepth=8", "--time_based", runtime)
            zeroed = lab.filler.counters()["blocks_zeroed_ahead"] - before
            figures = {
                "rate": job["iops"],
                "p99_ms": job["clat_ns"]["percentile"]["99.000000"] / 1e6,
                "zeroed_mib_per_s": 1000 * zeroed / job["runtime"],
            }
            named = {f"{lab.name}_{name}": value for name, value in figures.items()}
            contest.record(SimpleNamespace(name="atsfs"), **named)


def storm_refill(contest):
    """The storm's commands for each first write: those during it, and those that refill after."""

    def background_commands(subject):
        """Not the reads that check the storm's data. The filler reads once for each 512 regions."""
        hosts = subject.array.counters().values()
        kinds = ("write_same", "compare_and_write", "flush")
        return sum(host.get(kind, {}).get("commands", 0) for host in hosts for kind in kinds)

    plan, ends = Storm(contest), []
    with contest.subjects(OURS, **plan.setting) as subjects:
        for subject in contest.turns(subjects):

            def note_end():
                time.sleep(plan.seconds)
                ends.append(background_commands(subject))

            measured = contest.measure(subject, plan.streams, plan.seconds, note_end)
            subject.rest()
            writes = measured.traffic["grow"].latencies().answered
            contest.record(
                subject,
                during=plan.commands_per_write(measured),
                refill=(background_commands(subject) - ends[-1]) / writes,
            )
