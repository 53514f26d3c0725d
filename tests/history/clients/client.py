"""The processes of the load: a client on each host, and the users that are a process each."""

import contextlib
import errno
import threading
import traceback

from history.clients.migrations import (
    MigratingGuest,
    MigratingGuestWithLocks,
    MigratingGuestWithoutLocks,
)
from history.clients.mount import file_id
from history.clients.multi_host import UnalignedWriter, VolumeFiller
from history.clients.resumed_guests import GuestRunner
from history.clients.shared_images import HandoffUser, ReadOnlySharer, SequentialWriter
from history.clients.snapshots import SnapshottedGuest
from history.clients.users import (
    BusyGuest,
    Contender,
    ExportedBusyGuest,
    ExportedGuest,
    Grower,
    Guest,
    NextWriter,
    Overwriter,
    Reader,
)
from history.clock import Clock
from history.record import Recorder


def multi_host_users(settings):
    """A user's place in this list seeds its choices."""
    users = [UnalignedWriter, MigratingGuest] * settings.migrating_guests
    if settings.migrating_guests and settings.fill:
        users.append(VolumeFiller)
    users += [HandoffUser, ReadOnlySharer, SequentialWriter] * settings.shared_images
    users += [GuestRunner] * (settings.hosts * settings.resumed_guests)
    users += [MigratingGuestWithoutLocks] * settings.migrating_guests
    users += [MigratingGuestWithLocks] * (2 * settings.migrating_guests * settings.file_exports)
    return users + [SnapshottedGuest] * settings.snapshots


class Client:
    """A thread for each user of one host, until the load ends."""

    def __init__(self, settings, folder, host, mountpoint):
        self.settings, self.host, self.mountpoint = settings, host, mountpoint
        self.recorder = Recorder(folder, host, Clock(settings.time_server))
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
        users = [Guest, Contender, Contender, Reader] + [ExportedGuest] * self.settings.exports
        if self.settings.bursts and self.number % 6 != 5:
            users.append(Grower)
        if self.number < 2 * self.settings.overwriters:
            users.append(Overwriter if self.number < self.settings.overwriters else NextWriter)
        if self.number < self.settings.busy_hosts:
            users += [BusyGuest, ExportedBusyGuest]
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
