"""A domain with <atsfs:resume/> goes on by itself, even if its host is fenced in a switchover."""

import contextlib

from cast import comes_true
from ticket_campaign import LAB, journey_on

from known_issues import expect, known_issue


@contextlib.contextmanager
def fenced_in_a_switchover(make_fleet, loses_its_target):
    with contextlib.ExitStack() as stack:
        journey = journey_on(stack, make_fleet(**LAB), "libvirt-mount", seed=1)
        stack.callback(lambda: print(*journey.diary, sep="\n"))
        journey.start()
        lab, (source, target, _) = journey.lab, journey.lab.hosts
        status = journey.libvirt[source].own / "run/libvirt/qemu/guest.xml"
        lease = lab.json("inspect", lab.url, "lease", "/disk")["records"][0]["sector"]
        lab.san.fault("stall", host=source.name, op="compare_and_write", sectors=f"{lease}+1")

        def is_letting_go():
            """What comes before the switchover may pass."""
            held = lab.san.held()
            if "state='paused'" in status.read_text():
                return held
            for command in held:
                lab.san.release(command)

        def fence():
            if loses_its_target:
                journey.libvirt[target].attempt("destroy", "guest")
            journey.evict(source)
            lab.san.clear()

        with journey.beside(is_letting_go, fence):
            journey.note("migrated", journey.migrate(target))
        yield journey
        journey.finish()


def test_it_needs_no_resume_by_hand(make_fleet):
    with fenced_in_a_switchover(make_fleet, loses_its_target=False) as journey:
        journey.settle()


@known_issue("QEMU cannot reopen its disk before the resume, runs the guest all the same, and aborts")
def test_a_source_that_is_fenced_as_it_loses_its_target_goes_on(make_fleet):
    with fenced_in_a_switchover(make_fleet, loses_its_target=True) as journey:
        source = journey.libvirt[journey.host]
        expect(not comes_true(lambda: source.attempt("domstate", "guest").returncode, 5), "its QEMU has ended")
        try:
            journey.settle()
        except TimeoutError:
            expect(False, "it does not write")
