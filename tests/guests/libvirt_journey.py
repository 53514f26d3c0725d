"""A journey under libvirt, where only the hook carries tickets and resumes guests."""

import re
import subprocess

from journeys import Journey
from machines import IO_ERROR, PROGRESS, WRONG_DATA
from processes import wait_until
from test_libvirt import wait_until_marked


class LibvirtJourney(Journey):
    def __init__(self, site, seed):
        super().__init__(site.lab, seed)
        self.site, self.host = site, site.lab.hosts[0]
        self.libvirt = {libvirt.host: libvirt for libvirt in site.hosts}

    def console(self, host):
        return self.libvirt[host].own / "var/log/libvirt/console"

    def start(self):
        libvirt = self.libvirt[self.host]
        libvirt.virsh("create", self.site.xml(libvirt, resumes=True))
        wait_until_marked(libvirt)
        self.settle()

    def attempt(self, source, target):
        source, target = self.libvirt[source], self.libvirt[target]
        options = ["--xml", self.site.live_xml(source, target)] if self.site.kind == "vhost" else []
        done = source.attempt(*self.site.migration(source, target, "--live", *options))
        return done.stderr.strip() if done.returncode else ""

    def is_copying_to(self, host):
        return (self.libvirt[host].own / "run/libvirt/qemu/guest.pid").exists()

    def migrate(self, host):
        complaint = self.attempt(self.host, host)
        if not complaint:
            self.host = host
        return complaint

    def settle(self):
        """The domain has <atsfs:resume/>, so it gets no help."""
        libvirt, seen = self.libvirt[self.host], self.console(self.host).stat().st_size

        def has_written():
            console = self.console(self.host).read_bytes().decode("latin-1")
            assert IO_ERROR not in console and WRONG_DATA not in console, console[-500:]
            synced = [min(map(int, report[:4])) for report in re.findall(PROGRESS, console[seen:])]
            return synced and synced[-1] > synced[0] + 8

        try:
            wait_until(has_written, "the rightful guest to write", 120)
        finally:
            self.diary.append(libvirt.attempt("domstate", "--reason", "guest").stdout.strip())

    def fail_over(self, host):
        old, self.host = self.host, host
        with self.silenced(old, by_the_array=True):
            self.evict(old)
            format = "raw" if self.site.kind == "vhost" else "qcow2"
            subprocess.run(["qemu-io", "-f", format, "-c", "write -qzu 0 512M", host.mount / "disk"], check=True)
            self.start()
        self.wait_for_rejoin(old)
        self.note("stale guests told to go on")
        self.lab.atsfs("resume", old.mount, check=False)
        self.libvirt[old].attempt("resume", "guest")
        self.note("stale guests migrated")
        assert self.attempt(old, next(third for third in self.lab.hosts if third not in (old, host)))
        self.libvirt[old].virsh("destroy", "guest")
        self.console(old).write_text("")

    def finish(self):
        self.libvirt[self.host].virsh("destroy", "guest")
