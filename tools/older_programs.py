"""The atsfs program of an earlier commit, built from the project's own history."""

import fcntl
import subprocess

from needs import need
from processes import ROOT

LAST_RELEASE = "ed8c2640"


def built_from(revision, programs=("atsfs",)):
    """Returns the directory of the programs. Any number of processes may ask at once."""
    need("an older release")
    commit = subprocess.check_output(
        ["git", "rev-parse", f"{revision}^{{commit}}"], cwd=ROOT, text=True
    ).strip()
    tree = ROOT / "build" / f"baseline-{commit[:12]}"
    tree.mkdir(parents=True, exist_ok=True)
    with open(tree / ".lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (tree / ".unpacked").exists():
            archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x", "-C", tree], input=archive, check=True)
            (tree / ".unpacked").touch()
        # Other tests' daemons have heartbeats to keep.
        subprocess.run(["nice", "-n", "15", tree / "dev", "build", "release", *programs], check=True)
    return tree / "build" / "bin"
