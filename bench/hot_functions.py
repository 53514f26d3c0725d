"""Lists the functions of a quiet request, for the linker to put side by side. See journal/cold-wake.md.

As root, while `./dev bench storm,storm-clones --front-ends vhost,file --subjects atsfs` measures each:

    perf record -e cpu-clock -F 20000 -p "$(pgrep -d, '^atsfs(-rings)?$')" -o NAME.data -- sleep 3
    python3 bench/hot_functions.py *.data > src/cli/hot_functions.txt
"""

import subprocess
import sys
from collections import Counter

THREADS = ("atsfs-rings", "worker", "atsfs")  # the last is the core, which serves quiet files
FEWEST_SAMPLES = 3


def samples(recording: str) -> Counter[tuple[str, str]]:
    """By thread and function."""
    command = ["perf", "script", "--input", recording, "--no-demangle", "--fields", "comm,ip,sym,dso"]
    lines = map(str.split, subprocess.check_output(command, text=True).splitlines())
    return Counter((words[0], words[-2]) for words in lines if words[-1].endswith("/atsfs)"))


def main() -> None:
    counts = [samples(recording) for recording in sys.argv[1:]]
    names = [
        name
        for wanted in THREADS
        for count in counts
        for thread, name in sorted(count)
        if thread == wanted and count[thread, name] >= FEWEST_SAMPLES and name.startswith(("_", "XXH"))
    ]
    print(*dict.fromkeys(names), sep="\n")


if __name__ == "__main__":
    main()
