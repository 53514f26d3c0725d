"""What `--small-files` adds to a run on one machine: its load, and looks at the volume in use."""

import concurrent.futures
import contextlib
import json
import re
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from history import machines, record
from history.clients import small_files
from history.clients.mount import Mount, run_atsfs
from history.clock import Clock
from history.settings import Settings
from processes import program, wait_until

MONITOR_SECONDS = 10
IMAGE_PATH = re.compile(r"/(pool\d+|drafts|multi_host)/.+")


def recorder_for(folder, host):
    return record.Recorder(folder / record.SMALL_FILES, host, Clock())


def monitor(folder, url, stopped):
    recorder = recorder_for(folder, "monitor")
    while not stopped.wait(MONITOR_SECONDS):
        with recorder.request("check_in_use") as answer:
            done = subprocess.run(
                [program("atsfs"), "check", url, "--json"], capture_output=True, text=True
            )
            answer["result"] = {
                "exit_code": done.returncode,
                "output": done.stdout[:4000],
                "complaint": done.stderr[:500],
            }
        with recorder.request("ls") as answer, contextlib.suppress(OSError):
            files = json.loads(run_atsfs("ls", url, "--json"))["files"]
            answer["result"] = {
                row["path"]: row["holder"] for row in files if IMAGE_PATH.fullmatch(row["path"])
            }


def work_on_every_host(folder):
    saved = folder / "settings.json"
    wait_until(lambda: saved.exists() and saved.read_text(), "the load to begin", 600)
    settings = Settings.load(folder)
    time.sleep(max(0, settings.begin - Clock().now()))
    rounds = []
    for name in settings.names:
        recorder = recorder_for(folder, name)
        host = small_files.SmallFiles(recorder, str(folder / name / "mnt"), settings)
        rests = {
            host.append: 2,
            host.set_owner_or_xattr: 1.5,
            host.race: 0.1,
            host.move: 8,
            host.keep_open: 0.5,
            host.set_mode_or_atime: 3,
            host.race_with_rmdir: 0.1,
            host.take_turn: 0.3,
        }
        rounds += [(host.repeat, action, rest) for action, rest in rests.items()]
    with concurrent.futures.ThreadPoolExecutor(len(rounds)) as pool:
        for thread in [pool.submit(*each) for each in rounds]:
            thread.result()


def prepare(settings, folder, url):
    with machines.inspection(settings, folder, url) as steps:
        small_files.prepare(steps.mount)


@contextlib.contextmanager
def beside_the_load(settings, folder, url, hosts):
    """The work has a process of its own: a fork would wait for its files in a stall."""
    worker = subprocess.Popen([sys.executable, "-B", Path(__file__).parent, "small_files", folder])
    hosts.callback(worker.kill)
    stopped = threading.Event()
    hosts.callback(stopped.set)
    watcher = threading.Thread(target=monitor, args=(folder, url, stopped), daemon=True)
    watcher.start()
    yield
    stopped.set()
    watcher.join()
    if worker.wait(2 * settings.reclaim_deadline):
        hosts.recorder.event("broken", result="the process for small files failed")
    try:
        wind_up(settings, folder, url)
    except OSError as error:
        hosts.recorder.event("failed_step", result=repr(error))


def wind_up(settings, folder, url):
    """Reads the results and deletes them, since the inspector wants the whole volume."""
    with machines.inspection(settings, folder, url) as steps:
        with Mount(recorder_for(folder, "inspector"), steps.mount.mountpoint) as mount:
            for path in small_files.LOGS:
                steps.patiently(small_files.read_log, mount, path)
            small_files.list_final_names(mount)
            steps.patiently(shutil.rmtree, small_files.at(mount, small_files.TOP))
