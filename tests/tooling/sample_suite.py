"""Tests that end in every way, for test_runner.py to run. Its name keeps it out of the whole suite."""

import atexit
import os
import signal
import time

import pytest

from evidence import keep_logs
from processes import on_emulator_cores


@pytest.fixture(scope="module")
def shared():
    return []


@pytest.fixture
def bad_teardown():
    yield
    print("the log of a host")
    raise RuntimeError("a host has crashed")


@pytest.mark.parametrize("number", range(5))
def test_shares(shared, number):
    assert len(shared) == number
    shared.append(number)


def test_passes(tmp_path):
    assert on_emulator_cores()[0] == "taskset"


def test_is_skipped():
    pytest.skip("no such device")


@pytest.mark.xfail
def test_is_known():
    raise AssertionError


def test_answers_wrongly():
    assert 6 * 9 == 42


def test_spoils_its_teardown(bad_teardown):
    pass


def test_dies():
    os.kill(os.getpid(), signal.SIGKILL)


def test_leaves_in_silence():
    os._exit(0)


def test_spoils_the_exit():
    atexit.register(os._exit, 7)


def test_hangs():
    time.sleep(600)


def test_leaves_a_log(tmp_path):
    (tmp_path / "h0").mkdir()
    (tmp_path / "h0/log").write_text("its last words")
    keep_logs(tmp_path)
    pytest.fail("after its host spoke")
