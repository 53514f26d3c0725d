"""How the hook asks atsfs, and how it leaves a copy of itself behind."""

import json
import socket
import subprocess
import sys

PATIENCE_SECONDS = 120


def complaint_of(*arguments: str) -> str:
    """Runs atsfs. The result is empty if that succeeded."""
    try:
        done = subprocess.run(["atsfs", *arguments], capture_output=True, text=True, timeout=PATIENCE_SECONDS)
    except (OSError, subprocess.TimeoutExpired) as error:
        return str(error)
    return (done.stderr.strip() or f"atsfs {arguments[0]} failed") if done.returncode else ""


def answer_of(*arguments: str) -> dict:
    """What atsfs prints with --json. It is empty if the daemon cannot be asked."""
    try:
        return json.loads(subprocess.run(["atsfs", *arguments, "--json"], capture_output=True,
                                         timeout=PATIENCE_SECONDS).stdout)
    except (OSError, ValueError, subprocess.TimeoutExpired):
        return {}


def can_migrate(image: str, *options: str) -> dict:
    """Its "volume" is "" for an image on other storage, and None if that is not known."""
    answer = answer_of("can-migrate", image, *options)
    if answer and answer["can_migrate"]:
        answer["volume"] = answer["volume"] or ""
    return answer or {"volume": None, "can_migrate": False, "problem": "atsfs cannot be asked about it"}


def call_daemon(control_socket: str, command: str, **more: object) -> dict:
    """The reply has a "result" or an "error", as in src/machine/control.h."""
    with socket.socket(socket.AF_UNIX) as daemon:
        daemon.settimeout(PATIENCE_SECONDS)
        daemon.connect(control_socket)
        daemon.sendall(json.dumps({"command": command, **more}).encode() + b"\n")
        with daemon.makefile() as reply:
            if not (line := reply.readline()).endswith("\n"):
                raise ConnectionResetError("the daemon ended before it answered")
            return json.loads(line)


def ask_about_image(answer: dict, command: str, **more: object) -> dict:
    """Asks the daemon of can_migrate()'s `answer`, with no process. The result is empty if it refuses."""
    return call_daemon(answer["control_socket"], command, inode=answer["inode"], **more).get("result", {})


def detach(command: list[str]) -> None:
    """Does not wait for it, since a hook that waited for libvirt would deadlock."""
    nothing = subprocess.DEVNULL
    subprocess.Popen(command, stdin=nothing, stdout=nothing, stderr=nothing, start_new_session=True)


def stay_behind(task: str) -> None:
    detach([sys.argv[0], "-", task])
