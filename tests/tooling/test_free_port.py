"""Labs that run side by side cannot take each other's ports."""

import errno
import socket
from urllib.parse import urlsplit

from mounted import fails_with
from san import San


def test_an_array_keeps_its_port_while_it_is_down(tmp_path):
    with San(tmp_path, size="1G") as san, socket.socket() as stranger:
        address = "127.0.0.1", urlsplit(san.url).port
        san.kill()
        with fails_with(errno.EADDRINUSE):
            stranger.bind(address)
        with fails_with(errno.ECONNREFUSED):
            stranger.connect(address)
        assert urlsplit(san.start().url).port == address[1]
