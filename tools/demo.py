"""`./dev demo`: a Linux VM boots, live-migrates and outlives a stall. What it says, it has checked."""

import contextlib
import signal
import sys
import tempfile
from pathlib import Path

from guest import GuestError
from lab import Lab, scratch_parent
from lab_command import end_lab
from machines import Disk, Fleet, Machine
from processes import wait_until

DISK, IMAGE = Disk("drive", stops=True), "web.raw"
STALE_WINDOW = "8s"
INTERRUPTS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
INTERRUPTED = 130


def say(line: str) -> None:
    print(f"\n\033[1m{line}\033[0m" if sys.stdout.isatty() else f"\n{line}", flush=True)


def show(text: str) -> None:
    print("\n".join(f"    {line}".rstrip() for line in text.splitlines()), flush=True)


def show_command(lab: Lab, *words: str | Path) -> None:
    show(" ".join(["$ atsfs", *map(str, words)]).replace(f"{lab.directory}/", ""))
    show(lab.atsfs(*words).stdout)


def show_progress(vm: Machine) -> None:
    vm.wait_for_progress()
    show(f"The VM runs on {vm.host.name}, and has synced {sum(vm.synced()):,} blocks so far.")


def boot(fleet: Fleet) -> Machine:
    host = fleet.lab.hosts[0]
    say(f"2. Boot Linux in QEMU on {host.name}, with a thin disk of 4 TiB.")
    fleet.create_image(DISK, IMAGE, "4T")
    vm: Machine = fleet.boot(host, DISK, IMAGE)
    show(f"vm# uname -sr\n{vm.run('uname -sr')}")
    show("From now on it writes, syncs and reads back numbered blocks, and stops at any error.")
    show_progress(vm.start_load())
    show_command(fleet.lab, "ls", host.mount)
    return vm


def migrate(fleet: Fleet, source: Machine) -> Machine:
    host = fleet.lab.hosts[1]
    say(f"3. Live-migrate it to {host.name}. The hosts share nothing but the LUN.")
    destination: Machine = fleet.target(host, DISK, IMAGE)
    source.migrate_to(destination)
    show_progress(destination)
    source.kill()
    show_command(fleet.lab, "ls", host.mount)
    return destination


def stall(lab: Lab, vm: Machine) -> None:
    host, peer = vm.host, lab.hosts[0]
    say(f"4. The storage network stalls for {host.name}. After {STALE_WINDOW} (by default 120s), "
        f"{peer.name} fences it.")
    lab.san.fault("stall", host=host.name, where="fabric")
    wait_until(lambda: peer.counters()["takeovers"], "the takeover")
    show_command(lab, "events", peer.mount)

    say(f"5. The stall ends. {host.name} rejoins with no reboot, and its VM goes on.")
    lab.san.clear()
    host.wait_for_rejoin()
    wait_until(lambda: vm.status() == "io-error", "QEMU to pause the VM")
    show("QEMU has paused the VM, which has seen no error. No other host has taken its disk, so:")
    show_command(lab, "resume", host.mount)
    vm.qmp("cont")
    show_progress(vm)


def check(lab: Lab, vm: Machine) -> None:
    say("6. The VM reads back all of its blocks, and atsfs checks the volume.")
    vm.finish_load()
    show(vm.console[-1])
    vm.kill()
    lab.stop_hosts()
    show_command(lab, "check", str(lab.url))


def tour(lab: Lab, guests: contextlib.ExitStack) -> None:
    say("1. Start a simulated SAN with a LUN of 200 TiB, format it, and mount it on two hosts.")
    lab.start()
    show(f"{lab.url}\nis mounted on {lab.directory}/h*/mnt")
    fleet = guests.enter_context(Fleet(lab, lab.directory))
    vm = migrate(fleet, boot(fleet))
    stall(lab, vm)
    check(lab, vm)


def ignore_interrupts() -> None:
    """So that nothing cuts the cleaning up short."""
    for number in INTERRUPTS:
        signal.signal(number, signal.SIG_IGN)


def interrupt(*_: object) -> None:
    ignore_interrupts()
    raise KeyboardInterrupt


def tour_and_clean_up() -> None:
    with contextlib.ExitStack() as stack:
        try:
            directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="atsfs-demo-", dir=scratch_parent()))
            lab = Lab(directory, hosts=2, size="200T", stale_window=STALE_WINDOW)
            stack.callback(lab.close)
            stack.callback(end_lab, lab.directory)  # it also finds a process that had only just started
            tour(lab, stack)
        finally:
            ignore_interrupts()


def main() -> None:
    for number in INTERRUPTS:
        signal.signal(number, interrupt)
    try:
        tour_and_clean_up()
    except KeyboardInterrupt:
        say("Interrupted, and cleaned up.")
        sys.exit(INTERRUPTED)
    except (GuestError, RuntimeError, TimeoutError) as error:
        sys.exit(f"The demo failed: {error}")
    say("Done, and cleaned up. For a cluster of your own: ./dev lab up /tmp/lab --hosts 3")


if __name__ == "__main__":
    main()
