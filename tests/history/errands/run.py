"""A whole run on this machine, with the errands beside the guests."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
from pathlib import Path

from history import machines, nemesis, one_machine, ordeals, record
from history.checks import verdict
from history.clock import Clock
from history.errands import checks, work
from history.mount import Mount, run_atsfs
from processes import program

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


def load(settings, folder, faults, array, hosts):
    """The errands have a process of their own: a fork would wait for their files in a stall."""
    runner = subprocess.Popen([sys.executable, "-B", Path(__file__).parent, "errands", folder])
    hosts.callback(runner.kill)
    stopped = threading.Event()
    hosts.callback(stopped.set)
    surveyor = threading.Thread(target=survey, args=(folder, array.url, stopped), daemon=True)
    surveyor.start()
    one_machine.load(settings, faults, array, hosts)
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


def run(settings, folder, faults=None):
    """Returns the verdict of all checks, the first checker's too."""
    faults = ordeals.all_faults(settings) if faults is None else faults
    quirks = os.environ.get("ATSFS_SAN_ARGUMENTS", "").split()
    try:
        with machines.ArrayMachine(settings, folder, folder / "san", arguments=quirks) as array:
            array.nemesis = PathNotingNemesis(settings, array.recorder, array)
            array.serve()
            machines.prepare(settings, folder, array.url)
            with machines.inspection(settings, folder, array.url) as steps:
                work.prepare(steps.mount)
            with machines.HostMachine(settings, folder, array.url, settings.names) as hosts:
                load(settings, folder, faults, array, hosts)
                try:
                    wind_up(settings, folder, array.url)
                except OSError as error:
                    hosts.recorder.event("failed_step", result=repr(error))
                machines.inspect(settings, folder, array.url)
    finally:
        shutil.rmtree(folder / "san", ignore_errors=True)
    return judge_folder(folder)


def judge_folder(folder):
    return verdict.judge_folder(folder, [*verdict.CHECKS, check_errands])


def check_errands(history):
    by_kind = checks.grouped(history.errands, lambda entry: entry.kind)
    history.tally["errands"] = len(history.errands)
    history.tally.update(
        f"errands ({entry.kind}) with {entry.error}" for entry in history.errands if entry.error
    )
    return [violation for each in checks.CHECKS for violation in each(history, by_kind)]
