"""The client process of one host: a thread for each user, until the load ends."""

import contextlib
import errno
import threading
import traceback

from history.clock import Clock
from history.mount import file_id
from history.record import Recorder
from history.users import (
    ExportedSprinter,
    Grower,
    Guest,
    Heir,
    Reader,
    Roamer,
    Sprinter,
    Tenant,
    VirtualMachine,
)


class Client:
    def __init__(self, settings, folder, host, mountpoint):
        self.settings, self.host, self.mountpoint = settings, host, mountpoint
        self.recorder = Recorder(folder, host, Clock(settings.witness))
        self.number = settings.names.index(host)
        self.stopped = threading.Event()
        self._users_of_files = {}

    @contextlib.contextmanager
    def alone_with(self, path):
        """Handles on one host share its lease. One at a time makes each handle one tenure."""
        ticket = object()
        if self._users_of_files.setdefault(file_id(path), ticket) is not ticket:
            raise BlockingIOError(errno.EALREADY, "another thread of this client has the file")
        try:
            yield
        finally:
            del self._users_of_files[file_id(path)]

    def run(self):
        users = [Guest, Roamer, Roamer, Reader] + [VirtualMachine] * self.settings.exports
        if self.settings.bursts and self.number % 6 != 5:
            users.append(Grower)
        if self.number < 2 * self.settings.tenants:
            users.append(Tenant if self.number < self.settings.tenants else Heir)
        if self.number < self.settings.sprinters:
            users += [Sprinter, ExportedSprinter]
        threads = [
            threading.Thread(target=self._live, args=(user(self, number),))
            for number, user in enumerate(users)
        ]
        self.recorder.clock.sleep_until(self.settings.begin)
        for thread in threads:
            thread.start()
        self.recorder.clock.sleep_until(self.settings.end)
        self.stopped.set()
        for thread in threads:
            thread.join()

    def _live(self, user):
        try:
            user.live()
        except Exception:
            self.recorder.event("broken", result=traceback.format_exc())
