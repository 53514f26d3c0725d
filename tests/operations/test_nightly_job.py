"""The guide's nightly job and restores as printed, cut off at each step. `virsh` only names the disk here."""

import itertools
import os
import re

import pytest
from backups import atsfs, names, receive, send, take, write_at
from mounted import MiB, run
from processes import ROOT, program, wait_until

# Each call of a tool is a step, and so is each rename, write or unlink by `atsfs receive`.
TOOL = """#!/bin/bash
is_due() {{ echo >>{steps}; [ "$(wc -l <{steps})" = "$KILL_AT" ]; }}
[ "$1" != send ] && is_due && kill -KILL 0  # it runs beside `receive`
if [ "$1" = receive ]; then
  for call in renameat2:when=2 fallocate pwrite64 fsetxattr renameat2:when=3 unlink; do
    is_due && {{ strace -f -o /dev/null -e inject=$call:signal=KILL {real} "$@"; kill -KILL 0; }}
  done
fi
exec {real} "$@"
"""


def blocks_under(heading):
    section = re.search(rf"^### {heading}\n(.*?)^##", (ROOT / "docs/guide.md").read_text(), re.M | re.S)[1]
    return re.findall(r"^```sh\n(.*?)^```", section, re.M | re.S)


class Operator:
    def __init__(self, volume, directory):
        self.image, self.copy, self.steps = volume / "web.raw", directory / "backup/web.raw", directory / "steps"
        self.stand_ins = {"/srv/vms": volume, "/backup/": f"{self.copy.parent}/", "/backup\n": f"{self.copy.parent}\n",
                          "/etc/cron.daily": directory}
        self.tools = directory / "bin"
        self.tools.mkdir()
        for name, text in {"atsfs": TOOL.format(steps=self.steps, real=program("atsfs")),
                           "virsh": TOOL.format(steps=self.steps, real=self.tools / "libvirt"),
                           "libvirt": f'#!/bin/sh\n[ $1 != domblklist ] || cat {self.tools}/disks',
                           "disks": f" Target   Source\n-----\n vda      {self.image}\n",
                           "date": "#!/bin/sh\nexec /bin/date $1%N"}.items():
            (self.tools / name).write_text(text)
            (self.tools / name).chmod(0o755)
        self.days = itertools.count()
        write_at(self.image, 0, 3 * MiB)
        take(self.image, "by-hand")
        assert self.follow(*blocks_under("Back up")) == 0

    def follow(self, block, kill_at=0):
        self.steps.write_text("")
        script = re.sub("|".join(self.stand_ins), lambda name: str(self.stand_ins[name[0]]), block)
        done = run("bash", "-c", script, check=False, start_new_session=True,
                   env=os.environ | {"PATH": f"{self.tools}:{os.environ['PATH']}", "KILL_AT": str(kill_at)})
        print(kill_at, done.returncode, done.stderr)
        return done.returncode

    def night(self, kill_at=0):
        write_at(self.image, MiB, MiB, next(self.days))
        return self.follow("/etc/cron.daily/backup-web", kill_at)

    def has_a_good_night(self):
        assert self.night() == 0
        assert self.copy.read_bytes() == self.image.read_bytes() and os.listdir(self.copy.parent) == ["web.raw"]
        assert len(set(names(self.image)) - {"by-hand"}) == 1

    def lose_the_image(self):
        atsfs("snapshot", "delete", "--all", self.image)
        self.image.write_bytes(b"")


@pytest.fixture
def operator(here, tmp_path):
    return Operator(here, tmp_path)


def test_the_night_after_an_interruption_is_backed_up(operator):
    for step in itertools.count(1):
        before = operator.copy.read_bytes()
        code = operator.night(kill_at=step)
        assert not operator.copy.exists() or operator.copy.read_bytes() in (before, operator.image.read_bytes())
        operator.has_a_good_night()
        if code == 0:
            break
    assert step > 12 and "by-hand" in names(operator.image)


@pytest.mark.parametrize("signal", ["KILL", "TERM"])
def test_a_job_that_is_killed_thaws_its_guest(operator, signal):
    frozen = operator.steps.with_name("frozen")
    (operator.tools / "cat").write_text(f"#!/bin/sh\ntouch {frozen}.awaited; exec /bin/cat")
    (operator.tools / "cat").chmod(0o755)
    (operator.tools / "virsh").write_text(f"""#!/bin/bash
[ $1 = domblklist ] && exec /bin/cat {operator.tools}/disks
[ $1 = domfsthaw ] && exec mv {frozen} {frozen}.thawed
for _ in $(seq 600); do [ -e {frozen}.awaited ] || sleep 0.1; done  # a real one is slower than a shell
touch {frozen}; kill -{signal} 0
""")
    assert operator.night() != 0
    wait_until(frozen.with_suffix(".thawed").exists, "the thaw", 60)


def test_no_night_and_no_rollback_is_of_a_file_that_the_vm_has_left(operator):
    old, backup = operator.image, operator.copy.read_bytes()
    operator.image = old.with_name("moved.raw")
    atsfs("cp", old, operator.image)
    (operator.tools / "disks").write_text(f" vda {operator.image}\n")
    assert operator.night() != 0 and operator.copy.read_bytes() == backup
    assert operator.follow("set -e\n" + blocks_under("Restore")[0]) != 0
    receive(operator.copy, send(take(operator.image, "nightly-0")))
    operator.has_a_good_night()


def test_nights_that_fail_leave_no_pile_of_snapshots(operator):
    away = operator.copy.rename(operator.copy.with_name("away"))
    assert all(operator.night() for _ in range(3))
    away.rename(operator.copy)
    with operator.copy.open("r+b"):
        assert all(operator.night() for _ in range(3))
    assert len(names(operator.image)) <= 3
    operator.has_a_good_night()


def test_a_lost_image_never_replaces_its_backup(operator):
    disk = operator.image.read_bytes()
    for step in itertools.count(1):
        operator.lose_the_image()
        code = operator.follow(blocks_under("Restore")[1], kill_at=step)
        operator.follow("/etc/cron.daily/backup-web")
        assert operator.copy.read_bytes() == disk
        assert operator.follow(blocks_under("Restore")[1]) == 0
        assert operator.image.read_bytes() == disk
        if code == 0:
            break
    assert step > 8 and operator.night() == 0 and operator.copy.read_bytes() == operator.image.read_bytes()


@pytest.mark.parametrize("way", [0, 1], ids=["rollback", "copy"])
def test_a_restore_after_an_interrupted_night_gives_that_night(operator, way):
    steps = itertools.count(1)
    while operator.copy.exists():
        assert operator.night(kill_at=next(steps)) != 0
    disk = operator.image.read_bytes()
    operator.image.write_bytes(b"spoilt")
    assert operator.follow(blocks_under("Restore")[way]) == 0
    assert operator.image.read_bytes() == disk
    operator.has_a_good_night()
