"""The commands that the documents show work.

The `sh` blocks of RUNNABLE are run in order against a lab, which stands in for the names that the
guides use. (test_guide.py runs those of docs/guide.md.) In every document, each atsfs command and option must exist.
"""

import functools
import json
import os
import re
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from lab import Lab
from lab_host import device_number
from mounted import MiB, pattern, run
from processes import ROOT, program

RUNNABLE = ["README.md", "docs/operations.md", "docs/runbook.md", "docs/filesystem.md", "docs/backups.md"]
URL = "iscsi://san/iqn.2027-01.com.example:vms/0"
HAVE_THEIR_OWN_TESTS = re.compile(r"^\./dev (demo|test|bench|package)\b.*$", re.MULTILINE)


def blocks(document, language=r"\w*"):
    found = re.findall(r"^ *```(\w*)\n(.*?)^ *```", (ROOT / document).read_text(), re.M | re.S)
    return [text for kind, text in found if re.fullmatch(language, kind)]


@functools.cache
def help_of(*command):
    return run(program("atsfs"), *command, "--help").stdout


def unknown_words(line):
    command, *arguments = re.split(r"[|#;&`]", line)[0].split()
    if f"\n  {command} " not in help_of():
        return [command]
    helps = help_of() + help_of(command)
    if "Subcommands:" in help_of(command) and arguments:
        if f"\n  {arguments[0]} " not in help_of(command):
            return arguments[:1]
        helps += help_of(command, arguments[0])
    known = re.findall(r"^  (?:-.,)?(--[a-z-]+)", helps, re.MULTILINE)
    used = re.findall(r"(?<!\S)--[a-z-]+", " ".join(arguments))
    return [word for word in used if word not in known]


def test_every_command_and_option_in_the_documents_exists():
    assert unknown_words("status --jason") == ["--jason"] and unknown_words("stats") == ["stats"]
    for document in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]:
        lines = re.findall(r"^\W*(?:build/bin/)?atsfs ([a-z].*)", "\n".join(blocks(document)), re.M)
        lines += re.findall(r"`atsfs ([a-z][^`]*)`", document.read_text())
        assert [line for line in lines if unknown_words(line)] == [], document


def test_every_command_has_examples():
    commands = re.findall(r"^  ([a-z][a-z-]*) ", help_of(), re.M)
    assert {"qualify", "inspect"} <= set(commands)
    for command in commands:
        assert f"atsfs {command} " in help_of(command).partition("Examples:")[2], command


def test_the_help_groups_the_commands_and_sets_the_internal_ones_apart():
    groups = {heading: re.findall(r"^  (\S+)", lines, re.M)
              for heading, lines in re.findall(r"^(.*)commands:\n((?:  .*\n)+)", help_of(), re.M)}
    assert list(groups)[-1] == "Internal " and "handoff" in groups["Internal "]
    assert "status" in groups["Monitoring "] and "  keep " not in help_of()
    assert run(program("atsfs"), "help").stdout == help_of()
    assert run(program("atsfs"), "help", "backup", "run").stdout == help_of("backup", "run")


@pytest.fixture
def scratch():
    directory = Path(tempfile.mkdtemp(prefix="atsfs-guide-"))
    yield directory
    if (directory / "lab/lab.json").exists():
        run(ROOT / "dev", "lab", "down", directory / "lab")
    shutil.rmtree(directory)


def stand_ins(lab):
    lab.start()
    for number in (1, 2, 3):
        lab.add_host(name=f"host{number}")
    (lab.hosts[0].mount / "db.raw").write_bytes(pattern("db", 4 * MiB))
    return {URL: lab.url, "/srv/vms": lab.hosts[0].mount}


@pytest.mark.parametrize("document", RUNNABLE)
def test_the_commands_of_a_guide_run(document, scratch):
    script = "".join(blocks(document, "sh"))
    assert script
    script = HAVE_THEIR_OWN_TESTS.sub("", script).replace("/tmp/", f"{scratch}/")
    lab = Lab(scratch / "guide", hosts=0)
    try:
        for name, stand_in in stand_ins(lab).items():
            script = script.replace(name, str(stand_in))
        path = f"{Path(program('atsfs')).parent}:{os.environ['PATH']}"
        run("bash", "-euxc", script, cwd=ROOT, env=os.environ | {"PATH": path}, timeout=600)
    finally:
        lab.close()


def test_lab_up_and_down(scratch):
    run(ROOT / "dev", "lab", "up", scratch / "lab", "--hosts", "2", "--size", "100G",
        "--stale-window", "5s", "--region-size", "64M", "--latency", "200us",
        "--cache", "protected")
    lab = json.loads((scratch / "lab/lab.json").read_text())
    first, second = (Path(host["mount"]) for host in lab["hosts"])
    (first / "hello").write_text("hello")
    assert (second / "hello").read_text() == "hello"
    run(program("atsfs"), "check", lab["device"])
    run(program("atsfs-san"), "status", lab["san"])
    os.kill(lab["hosts"][0]["pid"], signal.SIGKILL)

    run(ROOT / "dev", "lab", "down", scratch / "lab")
    assert not device_number(first) and not device_number(second)
    assert run(program("atsfs"), "check", lab["device"], check=False).returncode != 0
