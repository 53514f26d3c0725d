"""An image that is written byte by byte, where a sector's stamp has no room.

Each write of a file has a byte value of its own, so a file lasts for 255 writes. A read is recorded
as runs of writes, as for stamps, and the same checks judge it.
"""

import errno
import os
import random
import re

from history.clients.guest_io import REACH, GuestIo
from history.clients.mount import Image, file_id
from history.clients.stamps import SECTOR, ZEROS

RUN = re.compile(rb"\0+|(.)\1*", re.DOTALL)
SHORT = 3 * SECTOR


def describe(data, writes):
    def source(value):
        return writes[value] if value < len(writes) else f"bytes of value {value}"

    return [[run.end() - run.start(), source(data[run.start()])] for run in RUN.finditer(data)]


class ByteValues(list):
    """The id of the write that used each byte value."""

    def __init__(self):
        super().__init__([ZEROS])

    def take(self, write):
        self.append(write)
        return bytes([self.index(write)])


class ByteImage(Image):
    """Reads take three ways, which must agree: pread, SEEK_DATA, and copy_file_range."""

    def __init__(self, mount, path, flags, values):
        super().__init__(mount, "open", path, file_id(path), flags | os.O_RDWR)
        self._values, self._scratch = values, None
        self._ways = {"pread": self._get, "seek": self._get_by_seeking}

    def __exit__(self, *exception):
        try:
            super().__exit__(*exception)
        finally:
            if self._scratch is not None:
                os.close(self._scratch)

    def open_scratch(self):
        """A file without a name. If a crash leaks it, the final fill falls short."""
        with self._request("scratch"):
            folder = os.path.dirname(self.path)
            self._scratch = os.open(folder, os.O_TMPFILE | os.O_RDWR, dir_fd=self.mount.root)
        self._ways["copy"] = self._get_by_copying

    def write(self, offset, length):
        with self._request("write", offset=offset, length=length) as answer:
            self._put(offset, self._values.take(answer["id"]) * length)

    def read(self, offset, length):
        way = random.choice(list(self._ways))
        with self._request("read", offset=offset, length=length, target=way) as answer:
            answer["result"] = describe(self._ways[way](offset, length), self._values)

    def _get_by_seeking(self, offset, length):
        """Takes the word of SEEK_DATA and SEEK_HOLE for what is zero."""
        data, at, limit = bytearray(length), offset, offset + length
        try:
            while at < limit and (first := os.lseek(self.descriptor, at, os.SEEK_DATA)) < limit:
                at = min(limit, os.lseek(self.descriptor, first, os.SEEK_HOLE))
                piece = os.pread(self.descriptor, at - first, first)
                data[first - offset : first - offset + len(piece)] = piece
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise
        return data

    def _get_by_copying(self, offset, length):
        """The copy lands on earlier ones, so a hole in the source has to erase."""
        done = 0
        while done < length and (
            more := os.copy_file_range(
                self.descriptor, self._scratch, length - done, offset + done, offset + done
            )
        ):
            done += more
        os.fsync(self._scratch)
        return os.pread(self._scratch, done, offset)


class ByteIo(GuestIo):
    def extent(self, spot=None):
        """Mostly within a few sectors of a block's edge, so that requests share sectors."""
        reach = self.choices.choice([SHORT, SHORT, SHORT, REACH])
        length = self.choices.randint(1, reach)
        first = (spot or self.choices.choice(self.spots)) - reach
        return first + self.choices.randint(0, 2 * reach - length), length
