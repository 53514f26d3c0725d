"""A run of the history checker with the errands and their checks added. See README.md."""

import argparse
import collections
import concurrent.futures
import contextlib
import gc
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:1] = [str(HERE.parents[1]), str(HERE.parents[2] / "tools")]

from history import machines, nemesis, one_machine, ordeals, record  # noqa: E402
from history.checks import verdict  # noqa: E402
from history.clock import Clock  # noqa: E402
from history.errands import checks, work  # noqa: E402
from history.mount import Mount, run_atsfs  # noqa: E402
from history.settings import Settings  # noqa: E402
from processes import program, wait_until  # noqa: E402

SURVEY_SECONDS = 10
IMAGE_PATH = re.compile(r"/(pool\d+|drafts|tours)/.+")


class PathNotingNemesis(nemesis.ArrayNemesis):
    def _order(self, kind, host, **options):
        if "portal" in options:
            self.recorder.event("one_path", target=host)
        return super()._order(kind, host, **options)


def recorder_for(folder, host):
    return record.Recorder(folder / record.ERRANDS, host, Clock())


def survey(folder, url, stopped):
    recorder = recorder_for(folder, "surveyor")
    while not stopped.wait(SURVEY_SECONDS):
        with recorder.request("survey") as answer:
            done = subprocess.run(
                [program("atsfs"), "check", url, "--json"], capture_output=True, text=True
            )
            answer["result"] = {
                "exit_code": done.returncode,
                "output": done.stdout[:4000],
                "complaint": done.stderr[:500],
            }
        with recorder.request("roll") as answer, contextlib.suppress(OSError):
            files = json.loads(run_atsfs("ls", url, "--json"))["files"]
            answer["result"] = {
                row["path"]: row["holder"] for row in files if IMAGE_PATH.fullmatch(row["path"])
            }


def load(settings, folder, array, hosts):
    """The errands have a process of their own: a fork would wait for their files in a stall."""
    runner = subprocess.Popen([sys.executable, "-B", HERE, "errands", folder])
    hosts.callback(runner.kill)
    stopped = threading.Event()
    hosts.callback(stopped.set)
    surveyor = threading.Thread(target=survey, args=(folder, array.url, stopped), daemon=True)
    surveyor.start()
    one_machine.load(settings, ordeals.all_faults(settings), array, hosts)
    stopped.set()
    surveyor.join()
    if runner.wait(2 * settings.reclaim_deadline):
        hosts.recorder.event("broken", result="the errands' process failed")


def wind_up(settings, folder, url):
    """Reads the results and deletes them, since the inspector wants the whole volume."""
    with machines.inspection(settings, folder, url) as steps:
        with Mount(recorder_for(folder, "inspector"), steps.mount.mountpoint) as mount:
            for path in work.LEDGERS:
                steps.patiently(work.read_ledger, mount, path)
            work.take_stock(mount)
            steps.patiently(shutil.rmtree, work.at(mount, work.TOP))


def run(settings, folder):
    quirks = os.environ.get("ATSFS_SAN_ARGUMENTS", "").split()
    try:
        with machines.ArrayMachine(settings, folder, folder / "san", arguments=quirks) as array:
            array.nemesis = PathNotingNemesis(settings, array.recorder, array)
            array.serve()
            machines.prepare(settings, folder, array.url)
            with machines.inspection(settings, folder, array.url) as steps:
                work.prepare(steps.mount)
            with machines.HostMachine(settings, folder, array.url, settings.names) as hosts:
                load(settings, folder, array, hosts)
                try:
                    wind_up(settings, folder, array.url)
                except OSError as error:
                    hosts.recorder.event("failed_step", result=repr(error))
                machines.inspect(settings, folder, array.url)
    finally:
        shutil.rmtree(folder / "san", ignore_errors=True)
    return check(settings, folder)


def check(_, folder):
    gc.disable()
    judged = verdict.judge_folder(folder)
    entries = judged.history.errands
    by_kind = checks.grouped(entries, lambda entry: entry.kind)
    for each in checks.CHECKS:
        judged.violations += each(judged.history, by_kind)
    errors = collections.Counter(f"{entry.kind} {entry.error}" for entry in entries if entry.error)
    text = f"{judged}\nerrands: {len(entries)}, errors: {verdict.listed(errors)}"
    Path(folder, "verdict.txt").write_text(text + "\n")
    print(text)
    return bool(judged.violations)


def errands(_, folder):
    saved = folder / "settings.json"
    wait_until(lambda: saved.exists() and saved.read_text(), "the load to begin", 600)
    settings = Settings.load(folder)
    time.sleep(max(0, settings.begin - Clock().now()))
    rounds = []
    for name in settings.names:
        host = work.Errands(recorder_for(folder, name), str(folder / name / "mnt"), settings)
        rests = {host.append: 2, host.label: 1.5, host.race: 0.1, host.move: 8, host.cling: 0.5}
        rests |= {host.mark: 3, host.lodge: 0.1, host.take_turn: 0.3}
        rounds += [(host.repeat, errand, rest) for errand, rest in rests.items()]
    with concurrent.futures.ThreadPoolExecutor(len(rounds)) as pool:
        for thread in [pool.submit(*each) for each in rounds]:
            thread.result()


def main():
    commands = {command.__name__: command for command in (run, check, errands)}
    parser = argparse.ArgumentParser(prog="python3 tests/history/errands", description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("folder", type=Path)
    Settings.add_options(parser)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # unwinds, so that mounts are removed
    return commands[options.command](Settings.from_options(options), options.folder.resolve())


sys.exit(main())
