"""Keeps a test's migration from ending sooner than a real one could.

With no locks, or over TCP, a daemon polls for a migration's connection (src/guest/link_watch.h). A test's
guest is copied in milliseconds, and on a busy machine the daemon may not run at all in that time.
"""

import contextlib

from processes import wait_until

CRAWL = 1000  # bytes a second


def takes_no_locks(qemu):
    return any("locking=off" in str(word) for word in qemu.process.args)


def is_vouched_for(hosts, qemu):
    return any(any(host.run_directory.glob(f"vouchers/*-{qemu.process.pid}-*")) for host in hosts)


def needs_a_poll(hosts, source, target, is_over_tcp=False):
    """Only what known issue D12 names. Every other migration must arrive however short it is."""
    is_paused = "-S" in target.process.args
    return (takes_no_locks(source) or (is_over_tcp and is_paused)) and not is_vouched_for(hosts, target)


def links_seen(hosts, qemu):
    """The long numbers in the daemons' records of it."""
    links = set()
    for host in hosts:
        with contextlib.suppress(OSError):
            for record in host.run_directory.glob(f"links/{qemu.process.pid}-*"):
                links |= {word for word in record.read_text().split() if len(word) > 4}
    return links


@contextlib.contextmanager
def until_connection_is_seen(hosts, source, target, has_no_ring=False):
    """Start a crawling migration in this. It gives up waiting for a daemon that has no reason to poll."""
    sides = [target] + [source] * (has_no_ring or takes_no_locks(source))
    before = [links_seen(hosts, side) for side in sides]
    yield
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: target.process.poll() is not None or all(
            links_seen(hosts, side) - earlier for side, earlier in zip(sides, before)), "polls", 3)
