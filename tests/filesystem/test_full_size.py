"""The size that atsfs is built for: 48 hosts, 200 TiB, 6,000 open images, 40 hosts growing."""

import os
import random
import resource
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from mounted import GiB, MiB, TiB, pattern

HOSTS, GROWING_HOSTS, IMAGES_PER_HOST, WRITES_PER_HOST = 48, 40, 125, 500


class Tenant:
    """One host's images, all in the directory that every host uses."""

    def __init__(self, host, together):
        self.host, self.together = host, together
        self.random = random.Random(host.name)
        self.sizes, self.descriptors, self.written = {}, {}, set()

    def create_images(self):
        self.together.wait()
        for number in range(IMAGES_PER_HOST):
            name = f"{self.host.name}-{number}.raw"
            extremes = {0: 20 * GiB, 1: 4 * TiB}
            self.sizes[name] = extremes.get(number, self.random.randint(20, 4096) * GiB)
            flags = os.O_RDWR | os.O_CREAT | os.O_EXCL | os.O_DIRECT
            self.descriptors[name] = os.open(self.host.mount / name, flags)
            os.ftruncate(self.descriptors[name], self.sizes[name])

    def grow(self):
        for _ in range(WRITES_PER_HOST):
            name = self.random.choice(list(self.sizes))
            offset = self.random.randrange(self.sizes[name] // MiB) * MiB
            os.pwrite(self.descriptors[name], pattern((name, offset), 4096), offset)
            os.fsync(self.descriptors[name])
            self.written.add((name, offset))

    def close(self):
        while self.descriptors:
            os.close(self.descriptors.popitem()[1])

    def verify_from(self, mount):
        for name, offset in self.written:
            with open(mount / name, "rb", buffering=0) as file:
                assert os.fstat(file.fileno()).st_size == self.sizes[name]
                data = os.pread(file.fileno(), 8192, offset)
            assert data == pattern((name, offset), 4096) + bytes(4096)


@pytest.mark.alone
def test_48_hosts_hold_6000_images_while_40_grow(make_lab):
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
    lab = make_lab(hosts=HOSTS, size="200T", latency="200us", stale_window="15s")
    together = threading.Barrier(HOSTS)
    tenants = [Tenant(host, together) for host in lab.hosts]
    with ThreadPoolExecutor(HOSTS) as threads:
        try:
            list(threads.map(Tenant.create_images, tenants))
            assert len(os.listdir(lab.hosts[0].mount)) == HOSTS * IMAGES_PER_HOST
            list(threads.map(Tenant.grow, tenants[:GROWING_HOSTS]))
            assert [host.counters()["open_images"] for host in lab.hosts] == [125] * HOSTS
            lab.check()
        finally:
            list(threads.map(Tenant.close, tenants))
        list(threads.map(Tenant.verify_from, tenants, [host.mount for host in lab.hosts[::-1]]))
    assert [host.counters()["fences"] for host in lab.hosts] == [0] * HOSTS

    lab.stop_hosts()
    blocks = lab.check()["blocks"]
    assert blocks["in_files"] == sum(len(tenant.written) for tenant in tenants)
    assert blocks["leaked"] == 0
