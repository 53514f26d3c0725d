"""Who pays for a guest's pages where its ring proxy cannot join its cgroup."""

from kernel_host import KernelHost
from known_issues import expect, known_issue
from mounted import MiB
from processes import program
from test_guests_cgroups import read_as_a_tenant


@known_issue("a ring proxy joins only cgroups of version 2")
def test_reads_into_sparse_memory_are_charged_to_their_qemu_with_cgroups_of_version_1(make_lab, tmp_path):
    lab = make_lab(hosts=0, size="16G", grace="60s", stale_window="60s")
    host = KernelHost(tmp_path, None, [program("sparse-reader")])
    with host.guest:
        host.guest.wait_until_ready()
        host.run("cd /sys/fs/cgroup && mount -t tmpfs tmpfs $PWD && cd $PWD && mkdir memory && "
                 "mount -t cgroup -o memory cgroup memory && mkdir memory/tenant && ln -s memory/tenant tenant && "
                 "cd / && chmod a+rx / /tmp && echo nobody:x:65534:65534::/:/bin/sh >> /etc/passwd")
        assert host.start(lab.url.replace("127.0.0.1", "10.0.2.2")), host.log()
        host.run("truncate -s 1G /mnt/image && atsfs export /mnt/image --socket /tmp/socket --owner nobody")
        assert read_as_a_tenant(host) == "served", host.log()
        charged = int(host.run("grep '^shmem ' /sys/fs/cgroup/tenant/memory.stat").split()[1])
    expect(charged > 32 * MiB, f"it is charged for {charged} bytes")
