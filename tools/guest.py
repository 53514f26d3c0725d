"""A real Linux guest under QEMU's software emulation, with a shell on its console, and QMP.

    initramfs = build_initramfs(directory / "initramfs", modules=["virtio_pci", "virtio_blk"])
    with Guest(initramfs, ["-drive", "file=disk.raw,format=raw,if=virtio"]) as guest:
        guest.wait_until_ready()
        print(guest.run("cat /sys/block/vda/size"), guest.qmp("query-status"))
"""

import functools
import itertools
import json
import re
import socket
import subprocess
import threading

from guest_image import READY, build_initramfs, kernel

__all__ = ["Guest", "GuestError", "KERNEL_ARGUMENTS", "QmpError", "build_initramfs", "kernel",
           "qemu_version"]

PATIENCE_SECONDS = 120
# no_timer_check: on a busy machine the emulated timer can fail the kernel's test of it.
KERNEL_ARGUMENTS = ("console=ttyS0 quiet loglevel=2 panic=-1 no_timer_check mitigations=off "
                    "cryptomgr.notests tsc=reliable")


@functools.cache
def qemu_version():
    banner = subprocess.check_output(["qemu-system-x86_64", "--version"], text=True)
    return tuple(map(int, re.search(r"version (\d+)\.(\d+)", banner).groups()))


class GuestError(Exception):
    pass


class QmpError(GuestError):
    pass


class Guest:
    """One QEMU process, which dies with the thread that made it.

    After a migration, the same shell answers on the target's console.
    """

    _command_numbers = itertools.count()

    def __init__(self, initramfs, arguments=(), memory_mib=256, cpus=1, kernel_arguments="",
                 wrapper=(), suite=None):
        self.console = []  # every line from the guest, and QEMU's own messages
        self.events = []  # every QMP event
        self._replies = []
        self._lines_read = 0
        self._open_streams = 2
        self._news = threading.Condition()
        # QEMU 7.2's emulation loses writes during a migration if memory has a round size, and drops
        # memory barriers unless there could be two processors. See journal/test-guests.md.
        processors = f"{cpus},maxcpus={max(cpus, 2)}"
        memory = f"{memory_mib * 1024 + 8}K"
        self._monitor, far_end = socket.socketpair()
        with far_end:
            self.process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *wrapper, "qemu-system-x86_64",
                 "-nodefaults", "-no-user-config", "-no-reboot", "-display", "none",
                 "-cpu", "qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt",
                 "-smp", processors, "-m", memory, "-machine", "pc,memory-backend=ram",
                 "-object", f"memory-backend-memfd,id=ram,size={memory},share=on",
                 "-kernel", kernel(suite), "-initrd", initramfs, "-serial", "stdio",
                 "-append", f"{KERNEL_ARGUMENTS} {kernel_arguments}",
                 "-chardev", f"socket,id=qmp,fd={far_end.fileno()}",
                 "-mon", "chardev=qmp,mode=control", *map(str, arguments),
                 "-accel", "tcg,tb-size=128"],  # last, since QEMU takes the first that it is given
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                pass_fds=[far_end.fileno()], bufsize=0)
        self._negotiated = False
        console = open(self.process.stdout.fileno(), "rb", closefd=False)
        self._readers = [
            threading.Thread(target=self._collect, args=source, daemon=True)
            for source in ((console, self._take_line), (self._monitor.makefile("rb"), self._take_json))]
        for reader in self._readers:
            reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()

    def kill(self):
        self.process.kill()
        self.process.wait()
        for reader in self._readers:
            reader.join()
        for stream in (self._monitor, self.process.stdin, self.process.stdout):
            stream.close()

    def wait_until_ready(self, timeout=PATIENCE_SECONDS):
        self.wait_for(READY, timeout)
        return self

    def wait_for(self, pattern, timeout=PATIENCE_SECONDS):
        """Reads the console on from the last match, and returns the next one."""
        def next_match():
            while self._lines_read < len(self.console):
                self._lines_read += 1
                if match := re.search(pattern, self.console[self._lines_read - 1]):
                    return match
            return None
        return self._wait(next_match, f"{pattern!r} on the console", timeout)

    def send(self, command):
        """Gives the guest's shell a command, and does not wait."""
        self.process.stdin.write(f"{command}\n".encode())

    def attempt(self, command, timeout=PATIENCE_SECONDS):
        """Runs a shell command in the guest, and returns its exit status and its output."""
        marker = f"command {next(self._command_numbers)} ended with"
        first = len(self.console)
        # The shell's own printf loses its line if a child ends or stops at that moment.
        self.send(f"{{ {command}\n}} </dev/null 2>&1; /bin/busybox printf '\\n{marker} %d.\\n' $?")
        status = int(self.wait_for(rf"{marker} (\d+)\.", timeout)[1])
        return status, "\n".join(self.console[first:self._lines_read - 1]).strip()

    def run(self, command, timeout=PATIENCE_SECONDS):
        """The output of a shell command that must succeed."""
        status, output = self.attempt(command, timeout)
        if status != 0:
            raise GuestError(f"`{command}` ended with status {status} in the guest:\n{output}")
        return output

    def qmp(self, command, arguments=None, timeout=PATIENCE_SECONDS):
        if not self._negotiated:
            self._negotiated = True
            self.qmp("qmp_capabilities")
        number = next(self._command_numbers)
        request = {"execute": command, "arguments": arguments or {}, "id": number}
        try:
            self._monitor.sendall(json.dumps(request).encode())
        except OSError:
            pass  # QEMU has ended, and the wait below reports its last words
        reply = self._wait(lambda: self._pop(self._replies, lambda reply: reply["id"] == number),
                           f"the reply to {command}", timeout)
        if "error" in reply:
            raise QmpError(f"{command}: {reply['error']['desc']}")
        return reply["return"]

    def wait_for_event(self, name, timeout=PATIENCE_SECONDS, **data):
        """Removes and returns the oldest such event. QEMU sends none before the first qmp()."""
        def matches(event):
            return event["event"] == name and data.items() <= event.get("data", {}).items()
        return self._wait(lambda: self._pop(self.events, matches), f"{name} {data}", timeout)

    @staticmethod
    def _pop(items, matches):
        index = next((index for index, item in enumerate(items) if matches(item)), None)
        return None if index is None else items.pop(index)

    def _wait(self, find, description, timeout):
        with self._news:
            found = self._news.wait_for(lambda: find() or self._open_streams == 0, timeout)
            if found and found is not True:
                return found
            reason = "QEMU ended" if found else f"{timeout} s passed"
            last_words = "\n".join(self.console[-40:])
            raise GuestError(f"{reason} while waiting for {description}. Console:\n{last_words}")

    def _collect(self, stream, take):
        try:
            for line in stream:
                with self._news:
                    take(line.decode(errors="replace").rstrip())
                    self._news.notify_all()
        except (ConnectionResetError, json.JSONDecodeError):
            pass  # QEMU was killed in the middle of an exchange
        finally:
            stream.close()
            with self._news:
                self._open_streams -= 1
                self._news.notify_all()

    def _take_line(self, line):
        self.console.append(line)

    def _take_json(self, line):
        message = json.loads(line)
        if "event" in message:
            self.events.append(message)
        elif "id" in message:
            self._replies.append(message)
