"""A repair applies a dead host's last writes, whatever bytes they have."""

from test_repair_evidence import overwrite

from cast import peek
from mounted import MiB


def test_a_repair_keeps_a_last_write_that_looks_like_its_own_filler(cast):
    lab = cast.lab(hosts=1, size="1G", grace="8s")
    host = lab.hosts[0]
    image = host.mount / "image"
    image.write_bytes(b"O" * MiB)
    lab.atsfs("snapshot", "create", f"{image}@monday")
    copy = lab.json("inspect", lab.url, "superblock")["records"][1]["sector"]
    guest = cast.holder(image).do("os.pwrite(f, b'N' * 4096, 8192); time.sleep(0.1)")
    guest.do(f"os.pwrite(f, b'N' * 3584 + bytes([0xBD] * 512), 0); os.fsync(f); "
             f"os.killpg({host.pid}, signal.SIGKILL)")
    host.kill()
    overwrite(lab, copy, b"Z" * 512)  # which concerns no file

    lab.atsfs("check", lab.url, "--repair", "--yes")
    host.start()
    (kept,) = host.mount.rglob("*image")
    assert (str(kept.relative_to(host.mount)), peek(kept)) == ("image", b"N")
