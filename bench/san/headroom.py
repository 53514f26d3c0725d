"""What atsfs-san can serve one host, as `./dev bench host` sets it up, by the number of sessions.

    ./dev build release atsfs-san iscsi-load && python3 bench/san/headroom.py [--files]

It exits 1 if 16 sessions cannot reach 500,000 requests and 5 GiB a second.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tools"))
from processes import program  # noqa: E402
from san import San  # noqa: E402

SESSIONS = (1, 4, 8, 16)
# The small spans put all sessions in one 16 MiB, as atsfs can do with its guests' blocks.
SMALL, LARGE = ["--depth=128", "--span-mib=1"], ["--depth=8", f"--bytes={1 << 20}"]
LOADS = {  # the arguments of iscsi-load, and the goal in requests a second
    "4 KiB reads": (["--workload=read", *SMALL], 500_000),
    "4 KiB writes": (["--workload=write", *SMALL], 500_000),
    "1 MiB reads": (["--workload=read", *LARGE], 5120),
    "1 MiB writes": (["--workload=write", *LARGE, "--span-mib=256"], 5120),
}


def rate(url, arguments, sessions):
    command = [program("iscsi-load"), url, *arguments, f"--sessions={sessions}", "--seconds=0.5"]
    return json.loads(subprocess.check_output(command))["per_second"]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--files", action="store_true", help="as the other scenarios set it up")
    options = {"cache": "protected", "audit": "off"}
    if not parser.parse_args().files:
        options["in_memory"] = "4G"
    missed = False
    print(f"{'sessions':18}", *(f"{count:9}" for count in SESSIONS))
    for latency in ("200us", "1ms"):
        with (tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
              San(directory, latency=latency, **options) as san):
            for name, (arguments, goal) in LOADS.items():
                rates = [rate(san.url, arguments, sessions) for sessions in SESSIONS]
                missed |= rates[-1] < goal
                print(f"{latency:5} {name:12}", *(f"{each:9,.0f}" for each in rates), flush=True)
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
