"""Clients that we did not write: libiscsi's test suite and tools, QEMU and the Linux kernel."""

import os
import re
import subprocess
from urllib.parse import urlsplit

import pytest

from guest import Guest, build_initramfs

# With the number of tests in each. journal/san-conformance.md says which others fail, and why.
SUITES = {
    "CompareAndWrite": 5, "MultipathIO": 4, "Prin*": 4, "Prout*": 16, "Read16": 5, "Write16": 5,
    "WriteSame16": 10, "Unmap": 3, "Inquiry": 7, "ReadCapacity16": 4, "TestUnitReady": 1,
    "Read6": 2, "Read10": 6, "Read12": 5, "Write10": 6, "Write12": 5,
    "ReadCapacity10": 1, "ModeSense6.AllPages": 1, "ReportSupportedOpcodes": 4, "iSCSIcmdsn": 2,
}

# iscsi-test-cu counts a skipped test as passed, so every skip must be listed here with its reason.
SKIPS = {
    # The test asks for INVALID FIELD IN CDB, gets it, and takes that for "not implemented".
    "ReportSupportedOpcodes": ["REPORT_SUPPORTED_OPCODES is not implemented."],
}


def run(*command, check=True):
    done = subprocess.run(list(map(str, command)), text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT)
    assert (done.returncode == 0) == check, re.sub(r"(?m)^ +(Send|\[OK).*\n", "", done.stdout)
    return done.stdout


@pytest.mark.parametrize("suite", SUITES)
def test_libiscsi_suite(make_san, suite):
    # Commands of 10 bytes and less cannot name the end of a larger LUN.
    small = re.search(r"(Read|Write|Capacity)(6|10|12)", suite)
    san = make_san(portals=2, size="1G" if small else "200T")
    urls = san.urls if suite == "MultipathIO" else [san.url]
    output = run("iscsi-test-cu", "--dataloss", "--Verbose-scsi", "--test", f"ALL.{suite}", *urls)
    total, ran, passed = map(int, re.search(r"\n +tests +(\d+) +(\d+) +(\d+)", output).groups())
    assert total == ran == passed == SUITES[suite]
    assert set(re.findall(r"\[SKIP\w*\] *(.*)", output)) == set(SKIPS.get(suite, ()))


def test_the_suite_shows_a_skip_when_there_is_one(make_san):
    output = run("iscsi-test-cu", "--dataloss", "--Verbose-scsi", "--test", "ALL.ProutRegister",
                 make_san(reservations="none").url)
    assert "[SKIPPED]" in output


def test_discovery_lists_every_portal(make_san):
    san = make_san(portals=2, size="1G")
    listing = run("iscsi-ls", "--show-luns", f"iscsi://{urlsplit(san.url).netloc}")
    for number, url in enumerate(san.urls, 1):
        assert f"Portal:{urlsplit(url).netloc},{number}" in listing
    assert listing.count("Lun:0") == 2


def test_qemu_copies_an_image_in_and_compares_it(make_san, tmp_path):
    image = tmp_path / "image.raw"
    with open(image, "wb") as file:
        for offset in (0, 15 << 20, 700 << 20):
            file.seek(offset + 512)
            file.write(os.urandom(3 << 20))
        file.truncate(1 << 30)
    san = make_san(size="1G")
    run("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, san.url)
    run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, san.url)


def test_chap_both_ways(make_san):
    san = make_san(chap="alice:initiator-secret", mutual_chap="array:target-secret")

    def inquire(user, suffix="", check=True):
        return run("iscsi-inq", san.url.replace("//", "//" + user) + suffix, check=check)

    right, mutual = "alice%initiator-secret@", "?target_user=array&target_password="
    assert "SIMULATED SAN" in inquire(right)
    assert "SIMULATED SAN" in inquire(right, mutual + "target-secret")
    inquire(right, mutual + "another-secret", check=False)
    for wrong in ("", "alice%another-secret@", "bob%initiator-secret@"):
        assert "Authentication failure" in inquire(wrong, check=False)


def test_the_linux_kernel_as_initiator(make_san, tmp_path):
    san = make_san(chap="alice:initiator-secret")
    url = urlsplit(san.url)
    initramfs = build_initramfs(
        tmp_path / "initramfs", programs=["/sbin/iscsistart"],
        modules=["crc32c_generic", "crct10dif_generic", "crc64_rocksoft_generic", "virtio_pci",
                 "virtio_net", "sd_mod", "iscsi_tcp"],
        files={"/etc/passwd": "root:x:0:0::/:/bin/sh\n"},
        script="ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up")
    with Guest(initramfs, ["-nic", "user,model=virtio-net-pci"]) as guest:
        guest.wait_until_ready()
        guest.run(f"iscsistart -i iqn.2027-01.dev.atsfs:linux -t {url.path.split('/')[1]} -g 1 "
                  f"-a 10.0.2.2 -p {url.port} -u alice -w initiator-secret")
        guest.run("while [ ! -e /dev/sda ]; do sleep 0.1; done")
        assert int(guest.run("cat /sys/block/sda/size")) == (200 << 40) // 512
        assert "write back" in guest.run("cat /sys/block/sda/queue/write_cache")
        guest.run("dd if=/dev/urandom of=/tmp/data bs=1M count=4")
        guest.run("dd if=/tmp/data of=/dev/sda bs=4M seek=40000000 oflag=direct conv=fsync")
        read = "dd if=/dev/sda bs=4M skip=40000000 count=1 iflag=direct"
        guest.run(f"{read} | cmp - /tmp/data")
        guest.run(f"blkdiscard -o {40000000 << 22} -l {4 << 20} /dev/sda")
        guest.run(f"{read} | cmp -n {4 << 20} - /dev/zero")
    counters = san.counters()["linux"]
    assert counters["flush"]["commands"] > 0 and counters["unmap"]["commands"] > 0
