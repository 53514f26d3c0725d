"""A QEMU pays for the pages that its reads bring in. The cgroups are those of a Linux guest."""

import pytest

from kernel_host import KernelHost
from processes import ROOT, program

MiB = 1 << 20


def read_as_a_tenant(host, *words):
    host.run("rm -f /tmp/said; sh -c 'echo 0 > /sys/fs/cgroup/tenant/cgroup.procs; "
             f"exec sparse-reader /tmp/socket {' '.join(words)}' > /tmp/said & true")
    host.wait_until("[ -s /tmp/said ]")
    return host.run("cat /tmp/said")


@pytest.mark.parametrize("without_guard", ["", "qemu_pays_for_its_ring_proxy"])
def test_reads_into_sparse_memory_are_charged_to_their_qemu(make_lab, tmp_path, without_guard):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s")
    host = KernelHost(tmp_path, ROOT / "build-hooks/bin" if without_guard else None, [program("sparse-reader")])
    with host.guest:
        host.guest.wait_until_ready()
        host.run("mount -t cgroup2 cgroup2 /sys/fs/cgroup && mkdir /sys/fs/cgroup/tenant && "
                 "echo +memory > /sys/fs/cgroup/cgroup.subtree_control && chmod a+rx / /tmp && "
                 "echo nobody:x:65534:65534::/:/bin/sh >> /etc/passwd")
        assert host.start(lab.url.replace("127.0.0.1", "10.0.2.2"), without_guard=without_guard), host.log()
        host.run("truncate -s 1G /mnt/image && atsfs export /mnt/image --socket /tmp/socket --owner nobody")

        assert read_as_a_tenant(host) == "served", host.log()
        charged = int(host.run("grep '^shmem ' /sys/fs/cgroup/tenant/memory.stat").split()[1])
        assert (charged > 32 * MiB) == (not without_guard), charged
        assert read_as_a_tenant(host, "orphan") == ("served" if without_guard else "refused")


def test_a_tenant_is_served_where_one_hierarchy_of_version_1_is_the_whole_tree(make_lab, tmp_path):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s")
    host = KernelHost(tmp_path, None, [program("sparse-reader")])
    with host.guest:
        host.guest.wait_until_ready()
        host.run("mount -t cgroup -o memory cgroup /sys/fs/cgroup && mkdir /sys/fs/cgroup/tenant && "
                 "chmod a+rx / /tmp && echo nobody:x:65534:65534::/:/bin/sh >> /etc/passwd")
        assert host.start(lab.url.replace("127.0.0.1", "10.0.2.2")), host.log()
        host.run("truncate -s 1G /mnt/image && atsfs export /mnt/image --socket /tmp/socket --owner nobody")
        assert read_as_a_tenant(host) == "served", host.log()
