"""The commands of the short pages, and the disks that they start from."""

import os
import re
import struct
from pathlib import Path

from mounted import MiB, run
from operations.test_documented_commands import blocks
from processes import program

HOSTS_FILE = "only the journal has this line\n"


def recipe(page, *marks):
    """For each mark, the first `sh` block of the page that has it."""
    return "".join(next(block for block in blocks(f"docs/{page}.md", "sh") if mark in block) for mark in marks)


def follow(script, stand_ins, inside=(), first_in_path=()):
    names = "|".join(map(re.escape, sorted(stand_ins, key=len, reverse=True)))
    script = re.sub(names, lambda name: str(stand_ins[name[0]]), script)
    path = ":".join(map(str, [*first_in_path, Path(program("atsfs")).parent, os.environ["PATH"]]))
    return run(*inside, "env", f"PATH={path}", "bash", "-euxc", script, timeout=600)


def make_crashed_linux_disk(image, scratch):
    """One partition at 1 MiB, with an ext4 whose /etc/hosts is right only once its journal is replayed."""
    (scratch / "root/etc").mkdir(parents=True)
    (scratch / "root/etc/hosts").write_text("?" * len(HOSTS_FILE))
    (scratch / "block").write_bytes(HOSTS_FILE.encode().ljust(4096, b"\0"))
    with open(image, "wb") as disk:
        disk.write(bytes(446) + struct.pack("<4xB3xII48xH", 0x83, MiB // 512, 32 * MiB // 512, 0xAA55))
        disk.truncate(33 * MiB)
    run("mke2fs", "-qF", "-t", "ext4", "-b", "4096", "-E", f"offset={MiB}", "-d", scratch / "root", image, "32M")
    partition = f"{image}?offset={MiB}"
    block = run("debugfs", "-R", "bmap /etc/hosts 0", partition).stdout.strip()
    run("debugfs", "-w", "-f", "-", partition, input=f"jo\njw -b {block} {scratch / 'block'}\njc\n")
    assert run("debugfs", "-R", "cat /etc/hosts", partition).stdout == "?" * len(HOSTS_FILE)
