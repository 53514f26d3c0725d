"""A daemon ends between the work of a command and its answer."""

import json
import socket
import subprocess
from pathlib import Path

import pytest
from lab_host import device_number
from processes import program


def unanswered(host, name, *arguments):
    """Returns the command and its connection, once the daemon has done the work."""
    path = Path("/run/atsfs/control", device_number(host.mount))
    real = path.rename(path.with_suffix(".real"))
    with socket.socket(socket.AF_UNIX) as relay:
        try:
            relay.bind(str(path))
            relay.listen()
            relay.settimeout(120)
            command = subprocess.Popen([program("atsfs"), *arguments])
            while True:
                client, _ = relay.accept()
                with socket.socket(socket.AF_UNIX) as daemon, client.makefile("rb") as question:
                    daemon.connect(str(real))
                    daemon.sendall(request := question.readline())
                    answer = daemon.makefile("rb").readline()
                if json.loads(request)["command"] == name:
                    return command, client
                with client:
                    client.sendall(answer)
        finally:
            real.rename(path)


@pytest.mark.parametrize("later, code", [("off", 0), ("8M", 1)])
@pytest.mark.parametrize("name, options", [("quota", []), ("limit", ["--bandwidth"])], ids=["quota", "limit"])
def test_a_setting_that_has_lost_its_answer_spares_a_later_one(pair, here, there, name, options, later, code):
    command, connection = unanswered(pair.hosts[0], name, name, here, *options, "off")
    with connection:
        expected = pair.json(name, there, *options, later)
    assert (command.wait(120), pair.json(name, there)) == (code, expected)
