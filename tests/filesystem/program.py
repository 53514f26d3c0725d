"""A program that keeps files open for a test.

The test cannot hold them itself: the next daemon would inherit them, and wait for its own answer
to their close.
"""

import ast
import select
import subprocess
import sys

from processes import ROOT

LOOP = """
import errno, fcntl, os, signal, sys, time
from mounted import *
os.chdir(sys.argv[1])
for line in sys.stdin:
    answer = None
    try:
        exec(eval(line))
    except OSError as error:
        answer = errno.errorcode[error.errno]
    print(repr(answer), flush=True)
"""


class Program:
    """Runs Python in `directory`. A step gives what it assigns to `answer`, or its error's name."""

    def __init__(self, directory, arguments=()):
        self.process = subprocess.Popen(
            [sys.executable, "-Bc", LOOP, directory, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            text=True, env={"PYTHONPATH": str(ROOT / "tests")})

    def begin(self, step):
        print(repr(step), file=self.process.stdin, flush=True)

    def has_answered(self, seconds=0):
        return bool(select.select([self.process.stdout], [], [], seconds)[0])

    def answer(self):
        assert self.has_answered(60), "the call hangs"
        return ast.literal_eval(self.process.stdout.readline())

    def ask(self, expression):
        self.begin(f"answer = {expression}")
        return self.answer()

    def do(self, step):
        self.begin(step)
        assert (answer := self.answer()) is None, f"{step}: {answer}"
        return self
