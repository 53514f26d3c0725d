"""What is provisioned goes by the qcow2 header that the image itself shows."""

import subprocess

from mounted import GiB


def test_a_qcow2_header_is_found_in_any_version(make_lab):
    lab = make_lab(hosts=1)
    image, clone = (lab.hosts[0].mount / name for name in ("vm.qcow2", "clone.qcow2"))

    def qemu_img(*words):
        subprocess.run(["qemu-img", *words], check=True, stdout=subprocess.DEVNULL)

    def provisioned(path):
        lab.wait_for_release(path.name)
        return lab.json("info", path)["disk_bytes"]

    qemu_img("create", "-f", "qcow2", image, "10G")
    lab.atsfs("snapshot", "create", f"{image}@small")
    qemu_img("resize", image, "500G")
    assert provisioned(image) == 500 * GiB
    lab.atsfs("snapshot", "create", f"{image}@large")
    lab.atsfs("clone", f"{image}@large", clone)
    lab.atsfs("snapshot", "rollback", f"{image}@small")
    assert (provisioned(image), provisioned(clone)) == (10 * GiB, 500 * GiB)
