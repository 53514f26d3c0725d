"""A run of the history checker with the errands and their checks added. See README.md."""

import argparse
import concurrent.futures
import signal
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:1] = [str(HERE.parents[1]), str(HERE.parents[2] / "tools")]

from history.clock import Clock  # noqa: E402
from history.errands import run as whole_run  # noqa: E402
from history.errands import work  # noqa: E402
from history.settings import Settings  # noqa: E402
from processes import wait_until  # noqa: E402


def report(verdict):
    print(verdict)
    return 1 if verdict.violations else 0


def run(settings, folder):
    return report(whole_run.run(settings, folder))


def check(_, folder):
    return report(whole_run.judge_folder(folder))


def errands(_, folder):
    saved = folder / "settings.json"
    wait_until(lambda: saved.exists() and saved.read_text(), "the load to begin", 600)
    settings = Settings.load(folder)
    time.sleep(max(0, settings.begin - Clock().now()))
    rounds = []
    for name in settings.names:
        recorder = whole_run.recorder_for(folder, name)
        host = work.Errands(recorder, str(folder / name / "mnt"), settings)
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
