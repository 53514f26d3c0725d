"""A whole run on this machine."""

import shutil
from pathlib import Path

from history import growth, machines, ordeals
from history.checks.verdict import judge_folder

CLIENT_START_SECONDS = 1.0


def run(settings, folder, faults=None):
    """Returns the verdict. The records and the logs stay in the folder; the LUN does not."""
    folder = Path(folder).resolve()
    faults = ordeals.all_faults(settings) if faults is None else faults
    try:
        with machines.ArrayMachine(settings, folder, folder / "san") as array:
            array.serve()
            machines.prepare(settings, folder, array.url)
            with machines.HostMachine(settings, folder, array.url, settings.names) as hosts:
                load(settings, faults, array, hosts)
                machines.inspect(settings, folder, array.url)
    finally:
        shutil.rmtree(folder / "san", ignore_errors=True)
    return judge_folder(folder)


def load(settings, faults, array, hosts):
    hosts.mount()
    for daemon in hosts.daemons.values():
        daemon.wait_until_mounted()
    settings.begin = hosts.recorder.clock.now() + CLIENT_START_SECONDS
    array.nemesis.daemons = hosts.daemons
    hosts.start_load(faults)
    array.start_faults(faults)
    growth.grow_volume(settings, array, hosts.daemons)
    hosts.wait_for_load()
    array.nemesis.join()
