"""QEMU's block layer with no guest, one request at a time."""

import contextlib
import subprocess

import pytest

PROMPT = b"qemu-io> "


class QemuIo(contextlib.AbstractContextManager):
    def __init__(self, path, format, locking, *options):
        image = f"driver={format},file.filename={path},file.locking={locking}"
        self.process = subprocess.Popen(["qemu-io", *options, "--image-opts", image], bufsize=0,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        stderr=subprocess.STDOUT)
        self.answer()

    def __exit__(self, *_):
        self.process.communicate()

    def begin(self, command):
        self.process.stdin.write(f"{command}\n".encode())

    def answer(self):
        said = b""
        while not said.endswith(PROMPT):
            said += self.process.stdout.read(1) or pytest.fail(f"qemu-io has ended: {said}")
        return said.removesuffix(PROMPT).decode()

    def ask(self, command):
        self.begin(command)
        return self.answer()
