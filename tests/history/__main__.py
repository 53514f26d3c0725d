"""Runs a cluster under load and faults, and checks what its clients saw. See README.md."""

import argparse
import signal
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:1] = [str(HERE.parent), str(HERE.parent.parent / "tools")]

from history import clock, machines, one_machine, small_files_run  # noqa: E402
from history.checks.verdict import judge_folder  # noqa: E402
from history.clients.client import Client, multi_host_users  # noqa: E402
from history.faults import compound  # noqa: E402
from history.record import Recorder  # noqa: E402
from history.settings import Settings  # noqa: E402


def report(verdict):
    print(verdict)
    return 1 if verdict.violations else 0


def run(options):
    """everything on this machine, then the verdict"""
    return report(one_machine.run(Settings.from_options(options), options.folder))


def check(options):
    """judge all the records in or below a folder, and write verdict.txt there"""
    return report(judge_folder(options.folder))


def time_server(options):
    """tell the time to the other machines of a run"""
    clock.serve_time(options.address)


def array(options):
    """serve the LUN, inflict the array's faults and follow its audit log, until SIGTERM"""
    settings = Settings.from_options(options)
    with machines.ArrayMachine(
        settings, options.folder, options.lun_folder, listen=options.listen
    ) as machine:
        machine.serve()
        print(machine.url, flush=True)
        machine.recorder.clock.sleep_until(settings.begin)  # some faults are aimed by the layout
        machine.start_faults(compound.all_faults(settings))
        signal.pause()


def prepare(options):
    """format the LUN and make the directories, before the hosts start"""
    machines.prepare(Settings.from_options(options), options.folder, options.url)


def hosts(options):
    """run some of the hosts with their clients and faults; they stay mounted until SIGTERM"""
    settings = Settings.from_options(options)
    with machines.HostMachine(
        settings, options.folder, options.url, options.names.split(",")
    ) as machine:
        machine.mount()
        machine.start_clients()
        machine.start_load(compound.all_faults(settings))
        machine.wait_for_load()
        print("the load is over", flush=True)
        signal.pause()


def inspect(options):
    """after the load: verify every image, check the volume, empty it and fill it"""
    machines.inspect(Settings.from_options(options), options.folder, options.url)


def note(options):
    """record faults made from outside, from lines of KIND HOST,HOST,... START END on stdin"""
    recorder = Recorder(options.folder, "operator", clock.Clock())
    for kind, names, start, end in map(str.split, sys.stdin):
        for name in names.split(","):
            recorder.event("fault", path=kind, target=name, start=float(start), end=float(end))


def client(options):
    """the client of one host; `run` and `hosts` start it"""
    settings = machines.wait_at_the_gate(options.folder)
    Client(settings, options.folder, options.name, options.mountpoint).run()


def multi_host_user(options):
    """one of the users that go from host to host; `run` starts it"""
    settings, number = machines.wait_at_the_gate(options.folder), int(options.number)
    multi_host_users(settings)[number](settings, options.folder, number).live()


def small_files(options):
    """the work on small files of all hosts; `run` starts it"""
    small_files_run.work_on_every_host(Path(options.folder))


# command: (its arguments, whether it takes the settings)
COMMANDS = {
    run: ("folder", True),
    check: ("folder", False),
    time_server: ("address", False),
    array: ("folder lun_folder listen", True),
    prepare: ("folder url", True),
    hosts: ("folder url names", True),
    inspect: ("folder url", True),
    note: ("folder", False),
    client: ("folder name mountpoint", False),
    multi_host_user: ("folder number", False),
    small_files: ("folder", False),
}


def main():
    parser = argparse.ArgumentParser(prog="python3 tests/history", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for command, (arguments, takes_settings) in COMMANDS.items():
        subparser = commands.add_parser(
            command.__name__, help=command.__doc__, description=command.__doc__
        )
        subparser.set_defaults(command=command)
        for argument in arguments.split():
            subparser.add_argument(argument, metavar=argument.upper())
        if takes_settings:
            Settings.add_options(subparser)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # unwinds, so that mounts are removed
    return options.command(options)


sys.exit(main())
