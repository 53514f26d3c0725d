"""A listing of the volume reads the records of neighbouring files together."""

import os
import time

from mounted import MiB

FILES = 300


def test_a_listing_takes_fewer_commands_than_it_has_files(cast):
    lab = cast.lab(hosts=1, san_options={"audit": "all"})
    (host,) = lab.hosts
    for number in range(FILES):
        (host.mount / str(number)).touch()
        os.truncate(host.mount / str(number), number * MiB)
    host.stop()
    began = time.time()
    sizes = {file["path"]: file["size_bytes"] for file in lab.json("ls")["files"]}
    assert sizes == {f"/{number}": number * MiB for number in range(FILES)}
    reads = [event for event in lab.san.audit() if event.get("op") == "read" and event["time"] > began]
    assert 0 < len(reads) < FILES
