"""Starts the jobs that the schedule hands out, and takes their results."""

import contextlib
import json
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from processes import EMULATOR_CORES, ROOT
from runner.catalogue import PYTEST_WITH_PLUGIN
from runner.costs import Cost
from runner.jobs import Job
from runner.results import Result, Results
from runner.schedule import Place, Schedule

POLL_SECONDS = 0.1
MEMORY_POLL_SECONDS = 1
# pytest ends a test at its limit, unless the test is stuck in the kernel. Its teardown gets this long.
TEARDOWN_SECONDS = 300


def resident_pages(pid: int) -> int:
    """Of a process and its descendants. Unlike most of /proc, these files never wait for a stuck process."""
    pages = 0
    with contextlib.suppress(OSError):
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        for thread in os.listdir(f"/proc/{pid}/task"):
            children = Path(f"/proc/{pid}/task/{thread}/children").read_text()
            pages += sum(resident_pages(int(child)) for child in children.split())
    return pages


def as_mib(pages: int) -> int:
    return pages * resource.getpagesize() >> 20


def listed(cores: Iterable[int]) -> str:
    return ",".join(map(str, cores))


class RunningJob:
    """Keeps its files in a directory of its own. If something fails, the results get the evidence in it."""

    def __init__(self, job: Job, place: Place, results: Results) -> None:
        self.job, self._results = job, results
        self._directory = Path(tempfile.mkdtemp(prefix="atsfs-job-"))
        self._unreported = {test.name: test for test in job.tests}
        self._has_failed = False
        self._peak_pages = 0
        self._last_report = self._last_sample = time.monotonic()
        self._bytes_read = 0
        (self._directory / "tests").write_text(json.dumps(list(self._unreported)))
        (self._directory / "reports").touch()
        with open(self._directory / "output", "w") as output:
            self.process = subprocess.Popen(
                ["taskset", "-c", listed(place.cores), *self._command()], cwd=ROOT,
                env=os.environ | {EMULATOR_CORES: listed(place.emulator_cores)},
                stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def poll(self) -> bool:
        """Passes on its new results, and returns whether it has ended."""
        pid, status, usage = os.wait4(self.process.pid, os.WNOHANG)
        self._take_reports()
        if pid:
            code = self.process.returncode = os.waitstatus_to_exitcode(status)
            self._end(f"exited with {code}" if code else None, usage.ru_utime + usage.ru_stime)
            return True
        if time.monotonic() - self._last_report > self._limit_seconds():
            self.process.kill()  # and not waited for, since a stuck process may never end
            self._end(f"was killed after {self._limit_seconds():.0f} s in one test", 0)
            return True
        if time.monotonic() - self._last_sample > MEMORY_POLL_SECONDS:
            self._last_sample = time.monotonic()
            self._peak_pages = max(self._peak_pages, resident_pages(self.process.pid))
        return False

    def _command(self) -> Sequence[str]:
        first = self.job.tests[0]
        command = first.command or (*PYTEST_WITH_PLUGIN, first.file, f"--job={self._directory}",
                                    f"--basetemp={self._directory / 'tmp'}")
        return ("nice", "-n", "19", *command) if self.job.kind == "compute" else command

    def _limit_seconds(self) -> float:
        teardown = 0 if self.job.tests[0].command else TEARDOWN_SECONDS
        return max(test.limit_seconds for test in self.job.tests) + teardown

    def _take_reports(self) -> None:
        with open(self._directory / "reports", "rb") as reports:
            reports.seek(self._bytes_read)
            whole_lines = [line for line in reports.read().splitlines(keepends=True) if line.endswith(b"\n")]
        for line in whole_lines:
            self._bytes_read += len(line)
            report = json.loads(line)
            cost = Cost(report["seconds"], report["cpu_seconds"], as_mib(self._peak_pages), report["needs"])
            self._add(Result(report["name"], report["outcome"], report["output"], cost))

    def _add(self, result: Result) -> None:
        self._results.add(result)
        self._unreported.pop(result.name, None)
        self._has_failed |= result.outcome == "failed"
        self._last_report, self._peak_pages = time.monotonic(), 0

    def _end(self, trouble: str | None, cpu_seconds: float) -> None:
        first = self.job.tests[0]
        output = f"Its process {trouble or 'ended'}.\n{(self._directory / 'output').read_text(errors='replace')}"
        if first.command:
            cost = Cost(time.monotonic() - self._last_report, cpu_seconds, as_mib(self._peak_pages))
            self._add(Result(first.name, "failed" if trouble else "passed", output, cost))
        for name in list(self._unreported):
            self._add(Result(name, "failed", f"It was not run to its end. {output}"))
        if trouble and not self._has_failed:
            self._results.fail(first.file, output)
        if trouble or self._has_failed:
            self._results.keep(self._directory / "evidence", first.file)
        else:
            # In the background, since a mount that a test has left behind could hold it up.
            subprocess.Popen(["rm", "-rf", "--one-file-system", self._directory],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def run_jobs(jobs: Sequence[Job], results: Results) -> None:
    # The other half is left for the arrays' LUNs, which are files in memory on a large machine.
    memory_mib = as_mib(os.sysconf("SC_PHYS_PAGES")) // 2
    schedule = Schedule(jobs, os.sched_getaffinity(0), memory_mib)
    print(f"{len(jobs)} jobs, on {len(schedule.common)} common and {len(schedule.reserved)} reserved cores", flush=True)
    running: list[RunningJob] = []
    try:
        while not schedule.is_finished():
            while taken := schedule.take():
                running.append(RunningJob(*taken, results))
            time.sleep(POLL_SECONDS)
            for ended in [job for job in running if job.poll()]:
                running.remove(ended)
                schedule.release(ended.job)
            results.show_progress(len(running))
    except KeyboardInterrupt:  # The terminal has interrupted the jobs too, and they take their labs down.
        for job in running:
            job.process.wait()
        raise
