"""Our initiator against tgt, a target that we did not write, under each kind of terms."""

import json
import socket
import subprocess
import threading
import time
from urllib.parse import urlsplit

import pytest
import tgt
from storage_support import atsfs

from processes import program

TERMS = {
    "defaults": {},
    "digests": {"HeaderDigest": "CRC32C", "DataDigest": "CRC32C"},
    "asked_for_every_byte": {"ImmediateData": "No", "InitialR2T": "Yes", "MaxBurstLength": 16384},
    "unsolicited": {"ImmediateData": "No", "InitialR2T": "No", "FirstBurstLength": 32768},
    "all_at_once": {"InitialR2T": "No", "FirstBurstLength": 1 << 20, "MaxBurstLength": 1 << 20,
                    "MaxRecvDataSegmentLength": 1 << 18, "MaxXmitDataSegmentLength": 1 << 18},
    "window_of_two": {"MaxQueueCmd": 2},
}


def run_checked_load(url, page_bytes):
    """Reads and overwrites at depth 16, with every answer checked."""
    image = {"id": 1, "working_blocks": 16, "pages_per_working_block": (1 << 20) // page_bytes,
             "working_page_bytes": page_bytes}
    stream = {"images": [0], "depth": 16, "limit": 200, "reads": 1, "overwrites": 1, "flushed": 0.05}
    steps = [
        {"front_end": "direct", "url": url, "host": "h0", "images": [image]},
        {"start_ns": time.clock_gettime_ns(time.CLOCK_BOOTTIME), "seconds": 600, "seed": 1,
         "streams": {"mix": stream}},
        {"verify": True},
    ]
    done = subprocess.run([program("atsfs-load")], input="\n".join(map(json.dumps, steps)),
                          capture_output=True, text=True, timeout=120, check=True)
    assert "path" not in done.stdout + done.stderr, "a session was lost on the way"
    opened, ran, verified = map(json.loads, done.stdout.splitlines())
    assert [opened["error"], ran["mix"]["error"], verified["error"]] == ["", "", ""]
    assert sum(count for second in ran["mix"]["seconds"]
               for _, count in second["count_by_nanoseconds"]) == 200


@pytest.mark.parametrize("terms", TERMS)
def test_data_is_right_on_tgt(tmp_path, terms):
    with tgt.serve(tmp_path, 1 << 30, TERMS[terms]) as (url, _):
        for page_bytes in 4096, 1 << 20:
            run_checked_load(url, page_bytes)


def test_chap_on_tgt(tmp_path):
    (tmp_path / "right").write_text("correct-horse-battery\n")
    (tmp_path / "wrong").write_text("some-other-secret\n")
    with tgt.serve(tmp_path, 1 << 30, chap=("larkspur", "correct-horse-battery")) as (url, _):
        url = url.replace("://", "://larkspur@")
        said = {name: atsfs("ls", url, "--chap-secret-file", tmp_path / name).stderr
                for name in ("right", "wrong")}
    assert "authentication failed" in said["wrong"]
    assert "holds no atsfs volume" in said["right"]  # so it is in, and has read


def test_tgts_redirection_is_followed(tmp_path):
    front, back = tmp_path / "front", tmp_path / "back"
    front.mkdir(), back.mkdir()
    with tgt.serve(back, 1 << 30, address="127.0.0.2") as (url, _):
        onward = {"RedirectAddress": "127.0.0.2", "RedirectPort": urlsplit(url).port,
                  "RedirectReason": "Temporary"}
        with tgt.serve(front, 1 << 30, onward) as (url, _):
            run_checked_load(url, 4096)
    assert (front / "disk").stat().st_blocks == 0 < (back / "disk").stat().st_blocks


def test_a_redirection_may_name_a_host(tmp_path):
    def redirect(listener, port):
        text = f"TargetAddress=localhost:{port},1".encode().ljust(64, b"\0")
        header = bytearray(48)
        header[0], header[7], header[36:38] = 0x23, len(text), b"\1\1"
        with listener.accept()[0] as client:
            client.recv(4096)
            client.sendall(header + text)

    with tgt.serve(tmp_path, 1 << 30) as (url, _), socket.create_server(("127.0.0.1", 0)) as front:
        port = urlsplit(url).port
        threading.Thread(target=redirect, args=(front, port), daemon=True).start()
        run_checked_load(url.replace(f":{port}/", f":{front.getsockname()[1]}/"), 4096)
