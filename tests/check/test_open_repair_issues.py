"""What a repair or a format still gets wrong. README.md's "Known issues" has each."""

import contextlib
import subprocess
import sys
from pathlib import Path

from known_issues import expect, known_issue
from processes import program

sys.path.append(str(Path(__file__).resolve().parents[1] / "san"))
from raw_initiator import REGISTER, Initiator  # noqa: E402

TIMED = ["--fencing", "timed", "--max-io-delay", "1s", "--new-lun", "--skip-qualify"]


def atsfs(*arguments):
    return subprocess.run([program("atsfs"), *arguments], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=300)


@contextlib.contextmanager
def stranger_on(url):
    stranger = Initiator(url, "stranger")
    stranger.reserve_out(REGISTER, action_key=1)
    yield stranger
    stranger.reserve_out(REGISTER, key=1)
    stranger.close()


@known_issue("nothing on the LUN shows that a superblock is an old one")
def test_a_restored_superblock_keeps_the_later_deadlines(make_lab):
    lab = make_lab(hosts=0, size="1G", stale_window="3s")
    with stranger_on(lab.url) as stranger:
        backup = stranger.read(0)
    lab.atsfs("upgrade", lab.url, "--stale-window", "1h")
    with stranger_on(lab.url) as stranger:
        stranger.write(2048, bytes(512), fua=True)
        stranger.write(0, backup, fua=True)
    lab.atsfs("check", lab.url, "--repair", "--yes")
    expect(lab.json("status", lab.url)["volume"]["stale_window_seconds"] == 3600, "the old window is back")
