"""Fixtures for every test that runs real processes.

A trap: a child process closes the descriptors that it inherits. Such a close waits for a paused
daemon, and for a stalled array if the file was changed since its last close. A test that starts a
program then, as most methods of San and Lab do, hangs beyond the reach of any timeout.
"""

import contextlib
import os
import re
import shutil
import sys
import tempfile
import threading
from pathlib import Path

import pytest

sys.path += [str(Path(__file__).resolve().parent / name) for name in ("filesystem", "guests", "storage", "known")]

from cast import Cast
from evidence import keep_logs
from lab import Lab, scratch_parent

# Hosts zero ahead, as shipped, unless a file of tests counts the array's commands or its space, or
# aims a fault at the next command. The filler's commands would be counted, or take the fault.
WATCHES_THE_ARRAY = re.compile(r"\bsan\.[a-z]|\bsan_options\b|\ballocated")
WATCH_IT_THROUGH_TOOLS = ("tests/bench/", "tests/san/", "tests/storage/")
NOT_YET_SHOWN_STEADY_WITH_IT = (
    "tests/filesystem/test_daemon_under_sanitizers.py", "tests/filesystem/test_full_size.py",
    "tests/guests/test_swapped_memory.py", "tests/guests/test_vhost_fuzzer.py",
    "tests/operations/test_package.py",
)

LOGS_SHOWN = 6  # with 48 hosts, all of them would bury the failure
LAB_DIRECTORIES = set()


def give_child_a_main_thread():
    """On a busy machine xdist may run a worker's tests in a thread that `threading` did not start.
    With Python 3.11, every multiprocessing child of such a thread ends with code 1, and no word."""
    if isinstance(threading.current_thread(), threading._DummyThread):
        threading._main_thread = threading._MainThread()


os.register_at_fork(after_in_child=give_child_a_main_thread)


@pytest.fixture(scope="module", autouse=True)
def zero_ahead(request):
    is_listed = request.node.nodeid.startswith(WATCH_IT_THROUGH_TOOLS + NOT_YET_SHOWN_STEADY_WITH_IT)
    is_off = is_listed or WATCHES_THE_ARRAY.search(request.path.read_text())
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ATSFS_ZERO_AHEAD", "0" if is_off else "")
        yield


@contextlib.contextmanager
def lab_maker():
    """Its directories have short names, for sockets, and other users can enter them."""
    with contextlib.ExitStack() as cleanup:

        def make(**options):
            directory = Path(tempfile.mkdtemp(prefix="atsfs-lab-", dir=scratch_parent()))
            directory.chmod(0o755)
            cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
            LAB_DIRECTORIES.add(directory)
            cleanup.callback(LAB_DIRECTORIES.remove, directory)
            lab = cleanup.enter_context(Lab(directory, **options))
            cleanup.callback(report_hosts, lab)
            return lab

        yield make


def report_hosts(lab):
    """Prints logs, which pytest shows only for a failure. A daemon that crashed is a failure."""
    crashed = [host for host in lab.hosts if host.crashed()]
    for host in (crashed or lab.hosts)[:LOGS_SHOWN]:
        print(f"---- log of {host.name}\n{host.log_tail()}")
    if crashed:
        keep_logs(lab.directory)
    assert not crashed, f"crashed: {[host.name for host in crashed]}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    if (yield).get_result().failed:
        for directory in LAB_DIRECTORIES:
            keep_logs(directory)


@pytest.fixture
def make_lab():
    """make_lab(**arguments of Lab) starts a lab that ends with the test."""
    with lab_maker() as make:
        yield make


@pytest.fixture
def cast(make_lab, tmp_path_factory, request):
    shared = tmp_path_factory.getbasetemp()
    with Cast(make_lab, shared.parent if hasattr(request.config, "workerinput") else shared) as cast:
        yield cast


@pytest.fixture(scope="module")
def make_shared_lab():
    """Likewise, for a lab that the tests of one file share."""
    with lab_maker() as make:
        yield make


@pytest.fixture(scope="module")
def pair(make_shared_lab):
    """Two hosts that the tests of one file share. They must leave the volume consistent."""
    lab = make_shared_lab(hosts=2)
    yield lab
    lab.stop_hosts()
    lab.check()


@pytest.fixture
def here(pair):
    """A new directory, as the first host of the pair sees it."""
    directory = Path(tempfile.mkdtemp(dir=pair.hosts[0].mount))
    directory.chmod(0o755)
    return directory


@pytest.fixture
def there(pair, here):
    """The same directory on the other host."""
    return pair.hosts[1].mount / here.name
