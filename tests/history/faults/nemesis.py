"""Carries out faults and records each from before its first effect until after its last."""

import contextlib
import random
import subprocess
import threading
import time
import traceback

from history.faults.schedule import EVERYONE
from processes import program, wait_until

CHANGING_COMMANDS = ["write", "compare_and_write"]
ODD_ANSWERS = ["reject-halfway", "tear", "recovered-error", "deferred-error", "cut-sense", "abort-late"]


class Nemesis:
    """Each kind of fault is a method of a subclass."""

    def __init__(self, settings, recorder):
        self.settings, self.recorder = settings, recorder
        self._threads = []

    def start(self, faults):
        self._spawn(self._follow, sorted(faults, key=lambda fault: fault.at))

    def join(self):
        while self._threads:
            self._threads.pop(0).join()

    @contextlib.contextmanager
    def recorded(self, kind, host, seconds):
        with self.recorder.request("fault", path=kind, target=host, result=round(seconds, 3)):
            yield

    def _follow(self, faults):
        resumed_at = self.recorder.clock.now()  # a machine that restarts skips what it has missed
        for fault in faults:
            if self.settings.begin + fault.at >= resumed_at:
                self.recorder.clock.sleep_until(self.settings.begin + fault.at)
                self._spawn(self._inflict, fault)

    def _inflict(self, fault):
        with self.recorded(fault.kind, fault.host, fault.seconds):
            getattr(self, fault.kind)(fault)

    def _spawn(self, work, argument):
        def guarded():
            try:
                work(argument)
            except Exception:
                self.recorder.event("broken", result=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self._threads.append(thread)


class HostNemesis(Nemesis):
    def __init__(self, settings, recorder, daemons):
        super().__init__(settings, recorder)
        self.daemons = daemons

    def kill(self, fault):
        with self.daemons[fault.host].down() as host:
            host.kill_daemon() if self.settings.keepers else host.kill()
            time.sleep(fault.seconds)

    def restart(self, fault):
        with self.daemons[fault.host].down() as host:
            host.terminate()
            time.sleep(fault.seconds)

    def abandon(self, fault):
        self.daemons[fault.host].abandon()

    def pause(self, fault):
        self.daemons[fault.host].pause()
        time.sleep(fault.seconds)
        self.daemons[fault.host].resume()


class ArrayNemesis(Nemesis):
    def __init__(self, settings, recorder, array):
        super().__init__(settings, recorder)
        self.array, self.san = array, array.san
        self.daemons = {}  # known only when the whole run is on one machine
        self._turn = threading.Lock()  # no command is sent to an array that is paused or dead

    def stall_fabric(self, fault):
        self._hold(fault, "stall", where="fabric")

    stall_all = stall_fabric

    def stall_array(self, fault):
        self._hold(fault, "stall", where="inside")

    def stall_and_tear(self, fault):
        """The takeover's abort is slow, and parts of the aborted writes land while it lasts."""
        self._order("slow-abort", fault.host, seconds=fault.seconds, delay="300ms")
        self._order("tear-aborted", fault.host, seconds=fault.seconds, op="write")
        self.stall_array(fault)

    def stall_and_garble(self, fault):
        """The takeover's abort leaves garbage in the physical sectors of the journal that the
        host was writing. Guests' data has no defence against that."""
        pages = {"op": "write", "sectors": self.array.up_to_the_journals_end, "seconds": fault.seconds}
        self._order("tear-aborted", fault.host, garbage=True, **pages)
        self._order("stall", fault.host, where="inside", **pages)
        time.sleep(fault.seconds / 8)  # while its heartbeats pass, it goes on sending pages
        self._order("stall", fault.host, where="inside", seconds=fault.seconds * 7 / 8)
        time.sleep(fault.seconds * 7 / 8)

    def stall_writes(self, fault):
        self._hold(fault, "stall", where="fabric", op="write")

    def stall_flushes(self, fault):
        self._hold(fault, "stall", where="fabric", op="flush")

    def stall_old_writes(self, fault):
        self._hold(fault, "stall", where="fabric", op="write", existing=True)

    def stall_old_sessions(self, fault):
        self._hold(fault, "stall", where="fabric", existing=True)

    def stall_old_commits(self, fault):
        self._hold(fault, "stall", where="fabric", op="compare_and_write", existing=True)

    def stall_replies_to_commits(self, fault):
        self._hold(fault, "stall", where="reply", op="compare_and_write", existing=True)

    def cut(self, fault):
        self._hold(fault, "cut-off")

    def busy(self, fault):
        self._hold(fault, "busy")

    def drop(self, fault):
        self._order("drop", fault.host)

    def lose_replies(self, fault):
        self._hold(
            fault, "lose-reply", op=random.Random(fault.at).choice(CHANGING_COMMANDS), count=3
        )

    def odd_answers(self, fault):
        """A few of each. None of them is an excuse for an error."""
        choices = random.Random(fault.at)
        for kind in ODD_ANSWERS:
            options = {"count": choices.randint(1, 4), "skip": choices.randrange(20)}
            self._order(kind, fault.host, seconds=fault.seconds, **options)
        time.sleep(fault.seconds)

    def feign_success(self, fault):
        """Commands end with status GOOD, and have not been done."""
        choices = random.Random(fault.at)
        self._hold(fault, choices.choice(["target-failure", "short-transfer"]), count=3,
                   op=choices.choice([*CHANGING_COMMANDS, "read", "write_same"]))

    def refuse_for_now(self, fault):
        self._hold(fault, random.Random(f"kind {fault.at}").choice(["not-ready", "allocating"]))

    def fail_commands(self, fault):
        choices = random.Random(f"kind {fault.at}")
        kind = choices.choice(["medium-error", "fail-late", "write-protected"])
        self._hold(fault, kind, count=choices.choice([1, 4, 50]))

    def run_out_of_space(self, fault):
        """Half of the time the sectors of the claims have their space already."""
        spares_claims = random.Random(f"kind {fault.at}").random() < 0.5
        self._hold(fault, "no-space", op="write,write_same" if spares_claims else None)

    def reconfigure(self, fault):
        choices = random.Random(fault.at)
        cache = choices.choice(["volatile", "volatile", "protected"])
        self._order("reconfigure", EVERYONE, cache=cache, limit=choices.choice(["128K", "3M", "256M"]))

    def expose_cache(self, fault):
        self._order("reconfigure", EVERYONE, cache="volatile")

    def protect_cache(self, fault):
        self._order("reconfigure", EVERYONE, cache="protected")

    def odd_news(self, fault):
        choices = random.Random(fault.at)
        for kind in ("notice", "aca-active", "short-keys"):
            self._order(kind, fault.host, seconds=fault.seconds, count=choices.randint(1, 3))
        time.sleep(fault.seconds)

    def standby(self, fault):
        self._hold(fault, "standby")

    def change_ports(self, fault):
        """As an array does it: by way of a transition, and back again."""
        choices = random.Random(fault.at)
        state = choices.choice(["non-optimised", "standby", "unavailable"])
        portal = choices.randint(1, self.settings.paths)
        self._order("transitioning", EVERYONE, seconds=fault.seconds / 8)
        self._order(state, EVERYONE, seconds=fault.seconds, portal=portal)
        time.sleep(fault.seconds)

    def slow_path(self, fault):
        portal = random.Random(fault.at).randint(1, self.settings.paths)
        self._order("slow", fault.host, seconds=fault.seconds, portal=portal, delay="50ms")
        time.sleep(fault.seconds)

    def meddle(self, fault):
        self._order(random.Random(fault.at).choice(["foreign-reset", "foreign-clear"]), EVERYONE)

    def evict(self, fault):
        """It may be refused, since its victim or the array may be down already."""
        subprocess.run(
            [program("atsfs"), "evict", self.san.url, fault.host],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=300,
        )

    def power_cycle(self, fault):
        self._order("power-cut", EVERYONE, lose="random", seconds=fault.seconds)
        time.sleep(fault.seconds)

    def pause_array(self, fault):
        with self._turn, self.array.paused():
            time.sleep(fault.seconds)

    def kill_array(self, fault):
        with self._turn:
            self.san.kill()
            time.sleep(fault.seconds)
            self.san.start()

    def stall_takeover(self, fault):
        """Kills a host and catches whoever recovers it: from some step on, its commands stay
        in the fabric until a third has fenced it. Half of the time it dies there as well."""
        choices = random.Random(fault.at)
        fenced_by = {}
        self.array.follower.on_fence = fenced_by.setdefault
        gate = self._order("stall", EVERYONE, where="reply", op="reserve_out")
        with self.recorded("kill", fault.host, fault.seconds), self.daemons[
            fault.host
        ].down() as host:
            host.kill()
            recoverer = wait_until(
                lambda: fenced_by.get(fault.host), "a takeover", self.settings.reclaim_deadline
            )
            fenced_by.pop(recoverer, None)
            with self.recorded("stall_recoverer", recoverer, fault.seconds):
                changes = {"where": "fabric", "op": ",".join(CHANGING_COMMANDS)}
                # A recoverer may log in anew, after its reset or to get round an overdue command.
                # Only the sessions that it opens once it has been fenced get past.
                first_trap = self._order("stall", recoverer, skip=choices.randrange(12), **changes)
                self.san.clear(gate)
                time.sleep(1)
                trap = self._order("stall", recoverer, existing=True, **changes)
                with contextlib.ExitStack() as death:
                    if choices.random() < 0.5:
                        death.enter_context(self.recorded("kill", recoverer, fault.seconds))
                        death.enter_context(self.daemons[recoverer].down()).kill()
                    end = time.monotonic() + fault.seconds
                    while recoverer not in fenced_by and time.monotonic() < end:
                        time.sleep(0.01)
                    self.san.clear(first_trap)
                    time.sleep(max(0, end - time.monotonic()))
                self.san.clear(trap)

    def enlarge(self, size):
        """No fault, but it too needs an array that answers."""
        with self._turn:
            self.san.grow(size)

    def _order(self, kind, host, **options):
        if "portal" in options:
            self.recorder.event("one_path", target=host)
        with self._turn:
            return self.san.fault(kind, host=None if host == EVERYONE else host, **options)

    def _hold(self, fault, kind, **options):
        choices = random.Random(fault.at)
        if self.settings.paths > 1 and fault.host != EVERYONE and choices.random() < 0.5:
            options["portal"] = choices.randint(1, self.settings.paths)
        self._order(kind, fault.host, seconds=fault.seconds, **options)
        time.sleep(fault.seconds)
