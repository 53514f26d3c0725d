"""A host that was paused over `atsfs upgrade` keeps the new rules before it has heard of them."""

import subprocess

import pytest

from older_programs import built_from
from processes import program


def upgraded_behind_its_back(make_lab, release):
    lab = make_lab(hosts=0, size="4G", grace="3s", stale_window="10m", bin_directory=built_from(release))
    lab.bin_directory = None
    host, late = lab.add_host(), lab.add_host()
    (host.mount / "image").write_bytes(bytes(4096))
    lab.wait_for_release("image")
    late.pause()
    lab.atsfs("upgrade", host.mount)
    lab.san.fault("slow", late.name, op="read", sectors="0+1", delay="500ms")
    return lab, host, late


@pytest.mark.parametrize("verb, rule", [("rm", "snapshot"), ("mv", "protect")])
def test_a_late_host_keeps_an_images_name(make_lab, verb, rule):
    lab, host, late = upgraded_behind_its_back(make_lab, "c9a541fd")
    image = host.mount / "image"
    lab.atsfs(*(("protect", image) if rule == "protect" else ("snapshot", "create", f"{image}@monday")))
    late.resume()
    paths = [late.mount / "image"] + [late.mount / "other"] * (verb == "mv")
    assert "not permitted" in subprocess.run([verb, *paths], capture_output=True, text=True, check=False).stderr
    assert image.exists()


def test_a_late_host_spares_a_snapshot_that_is_in_use(make_lab):
    lab, host, late = upgraded_behind_its_back(make_lab, "3b9bbe59")
    base, overlay = host.mount / "image@base", lab.directory / "overlay"
    lab.atsfs("snapshot", "create", base)
    subprocess.run(["qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, overlay], check=True)
    words = ["qemu-system-x86_64", "-machine", "none", "-display", "none", "-qmp", "stdio",
             "-drive", f"if=none,file={overlay}"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as guest:
        try:
            print('{"execute": "qmp_capabilities"}', file=guest.stdin, flush=True)
            assert "QMP" in guest.stdout.readline() and "return" in guest.stdout.readline()
            late.resume()
            deletion = subprocess.run([program("atsfs"), "snapshot", "delete", late.mount / base.name],
                                      capture_output=True, text=True, check=False)
            assert "in use" in deletion.stderr
        finally:
            guest.kill()


def test_a_late_hosts_guest_keeps_its_snapshot(make_lab):
    lab, host, late = upgraded_behind_its_back(make_lab, "3b9bbe59")
    base, overlay = host.mount / "image@base", lab.directory / "overlay"
    lab.atsfs("snapshot", "create", base)
    subprocess.run(["qemu-img", "create", "-u", "-f", "qcow2", "-F", "raw", "-b", late.mount / base.name,
                    overlay, "4096"], check=True)
    late.resume()
    words = ["qemu-system-x86_64", "-machine", "none", "-display", "none", "-qmp", "stdio",
             "-drive", f"if=none,file={overlay}"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as guest:
        try:
            print('{"execute": "qmp_capabilities"}', file=guest.stdin, flush=True)
            assert "QMP" in guest.stdout.readline() and "return" in guest.stdout.readline()
            assert "in use" in lab.atsfs("snapshot", "delete", base, check=False).stderr
        finally:
            guest.kill()
