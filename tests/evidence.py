"""Hands the runner what it takes to trace a failure."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from processes import EVIDENCE


def place_for(directory):
    if evidence := os.environ.get(EVIDENCE):
        Path(evidence).mkdir(exist_ok=True)
        return Path(evidence, directory.name)
    return None


def keep_logs(lab_directory):
    """Of the daemons and the array. It looks into no mount, since that could hang."""
    if place := place_for(lab_directory):
        place.mkdir(exist_ok=True)
        hosts = [name for name in os.listdir(lab_directory) if re.fullmatch(r"h\d+", name)]
        for log in [*(f"{host}/log" for host in hosts), "san/san.log"]:
            if os.path.isfile(lab_directory / log):
                shutil.copyfile(lab_directory / log, place / log.replace("/", "."))


def keep_folder(folder):
    """Moves its files, and leaves out sockets."""
    if place := place_for(folder):
        subprocess.run(["cp", "--recursive", "--one-file-system", folder, place], check=True)
        subprocess.run(["find", place, "!", "-type", "f", "!", "-type", "d", "-delete"], check=True)
        shutil.rmtree(folder, ignore_errors=True)
