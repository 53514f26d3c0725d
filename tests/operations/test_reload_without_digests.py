"""A reload finds out beforehand that the next daemon would refuse its new portal."""

import contextlib
import socket
from urllib.parse import urlsplit

from test_reload import reloading

from storage import relay


class DecliningDigests(relay.Connection):
    def _forward(self):
        with contextlib.suppress(OSError):
            while data := self.client.recv(1 << 16):
                self.server.sendall(data.replace(b"Digest=CRC32C,None", b"Digest=None,CRC32C"))
            self.server.shutdown(socket.SHUT_RDWR)


def test_a_reload_onto_a_portal_with_no_digests_needs_the_operators_word(make_lab, monkeypatch):
    monkeypatch.setattr(relay, "Connection", DecliningDigests)
    lab = make_lab(hosts=0, size="1G")
    port = urlsplit(lab.url).port
    with contextlib.closing(relay.Relay(port)) as way, reloading(lab, {}) as (mount, reload):
        url = lab.url.replace(f":{port}/", f":{way.port}/")
        with (mount / "image").open("wb", buffering=0) as image:
            refused = reload({"url": url})
            assert refused.returncode != 0
            assert "--allow-no-digests" in refused.stderr
            image.write(b"saved")
            assert reload({"url": url, "allow-no-digests": "true"}).returncode == 0
            image.write(b" again")
        assert (mount / "image").read_bytes() == b"saved again"
