"""A whole run on this machine."""

import contextlib
import shutil
from pathlib import Path

from history import machines, small_files_run
from history.checks.verdict import judge_folder
from history.faults import compound, growth

CLIENT_START_SECONDS = 1.0


def run(settings, folder, faults=None):
    """Returns the verdict. The records and the logs stay in the folder; the LUN does not."""
    folder = Path(folder).resolve()
    faults = compound.all_faults(settings) if faults is None else faults
    try:
        with machines.ArrayMachine(settings, folder, folder / "san") as array:
            array.serve()
            machines.prepare(settings, folder, array.url)
            if settings.small_files:
                small_files_run.prepare(settings, folder, array.url)
            with machines.HostMachine(settings, folder, array.url, settings.names) as hosts:
                with contextlib.ExitStack() as more:
                    if settings.small_files:
                        more.enter_context(
                            small_files_run.beside_the_load(settings, folder, array.url, hosts)
                        )
                    load(settings, faults, array, hosts)
                machines.inspect(settings, folder, array.url)
    finally:
        shutil.rmtree(folder / "san", ignore_errors=True)
    return judge_folder(folder)


def load(settings, faults, array, hosts):
    hosts.mount()
    for daemon in hosts.daemons.values():
        daemon.wait_until_mounted()
    hosts.start_clients()
    settings.begin = hosts.recorder.clock.now() + CLIENT_START_SECONDS
    array.nemesis.daemons = hosts.daemons
    hosts.start_load(faults)
    array.start_faults(faults)
    growth.grow_volume(settings, array, hosts.daemons)
    hosts.wait_for_load()
    array.nemesis.join()
