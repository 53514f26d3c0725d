"""A host under this machine's kernel, and one under the oldest that we support, with one interface.

Each has a mount `directory`, keeps descriptors open, and runs file-call on them.
"""

import contextlib
import os

from mounted import run
from processes import program
from kernel_host import NAME, KernelHost


class ThisKernel:
    FLAGS = {"<": os.O_RDONLY, "<>": os.O_RDWR, ">>": os.O_WRONLY | os.O_APPEND}

    def __init__(self, host):
        self.host, self.name, self.directory = host, host.name, host.mount

    @contextlib.contextmanager
    def open(self, name, redirection):
        descriptor = os.open(self.directory / name, self.FLAGS[redirection])
        try:
            yield lambda *words: run(
                program("file-call"), descriptor, *words, pass_fds=[descriptor]).stdout.strip()
        finally:
            with contextlib.suppress(OSError):  # it may have been fenced
                os.close(descriptor)

    def shell(self, command):
        result = run("sh", "-c", command, check=False)
        return (result.stdout + result.stderr).strip()

    def log(self):
        return self.host.log_text()


class OldestKernel:
    name, directory = NAME, "/mnt"

    def __init__(self, lab, scratch, cleanup):
        self.host = KernelHost(scratch, programs=[program("file-call")], modules=["loop"])
        cleanup.enter_context(self.host.guest).wait_until_ready()
        assert self.host.start(lab.url.replace("127.0.0.1", "10.0.2.2")), self.log()

    @contextlib.contextmanager
    def open(self, name, redirection):
        self.host.run(f"exec 7{redirection}/mnt/{name}")
        try:
            yield lambda *words: self.host.run(f"file-call 7 {' '.join(map(str, words))}")
        finally:
            self.host.run("exec 7>&-")

    def shell(self, command):
        return self.host.attempt(command)[1]

    def log(self):
        return self.host.log()
