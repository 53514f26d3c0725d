"""`atsfs vm list`: the domains that hosts have kept on a volume. Nothing is decided by it."""

import json
import os

from .definitions import DIRECTORY, FAILED, OUTDATED, PAUSED, STARTING
from .kept_domains import KeptDomain, ask, domains_of, hosts_with_definitions, states_of_hosts


def print_table(rows: list[list[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows)]
    for row in rows:
        line = "  ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip()
        print("".join(letter if letter.isprintable() else "?" for letter in line))


def is_paused(kept: KeptDomain) -> bool:
    try:
        return PAUSED in os.listxattr(kept.path(f"{kept.mountpoint}/{DIRECTORY}"))
    except FileNotFoundError:
        return False


def state_of(kept: KeptDomain, host_state: str | None, holders: set[str | None], is_lost: bool) -> str:
    if kept.kind == FAILED and kept.host not in holders:
        return "failed"
    if kept.kind == STARTING:
        return "starting" if host_state == "live" else "lost"
    if kept.kind == OUTDATED:
        return "outdated"
    if kept.host in holders:
        return "silent" if host_state != "live" else "paused" if is_paused(kept) else "running"
    if not any(holders) and not is_lost and any(use.ticket for use in kept.evidence().disks.values()):
        return "paused" if host_state == "live" else "lost"  # it has arrived, and has yet to run
    return "lost" if is_lost else "stopped"


def print_domains(mountpoint: str, form: str) -> int:
    def files(*options: str) -> dict[str, str | None]:
        return {mountpoint + file["path"]: file["holder"] for file in ask("ls", mountpoint, *options)["files"]}

    hosts, states, holder_of = hosts_with_definitions(mountpoint), states_of_hosts(mountpoint), files()
    domains: list[dict] = []
    for host in hosts:
        lost = None
        for kept in domains_of(mountpoint, host):
            disks = list(kept.images().values())
            paths = {disk if disk in holder_of else os.path.realpath(disk) for disk in disks}
            holders = set(map(holder_of.get, paths))
            if lost is None and host not in holders and host in states:
                lost = files(f"--lost-by={host}")
            state = state_of(kept, states.get(host), holders, bool(paths & (lost or {}).keys()))
            domains.append({"name": kept.name, "uuid": kept.domain.findtext("uuid"), "host": host, "state": state,
                            "restart": kept.asks_for_a_restart(), "disks": disks})
    if form == "json":
        print(json.dumps({"domains": domains}, indent=2))
    else:
        print_table([["DOMAIN", "HOST", "STATE", "RESTART", "DISKS"]] + [
            [each["name"], each["host"], each["state"], "yes" if each["restart"] else "no", ",".join(each["disks"])]
            for each in domains])
    return 0
