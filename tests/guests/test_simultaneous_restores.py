"""libvirt calls the hook for a restore before it locks the domain, so two can overlap."""

from concurrent.futures import ThreadPoolExecutor

from test_libvirt_tickets import change_image, make_site

__all__ = ["make_site"]


def test_a_stale_save_is_refused_although_it_is_restored_twice_at_once(make_site):
    site = make_site(hosts=1)
    (host,), saved = site.hosts, site.scratch / "saved"
    host.virsh("define", site.xml(host))
    site.start(host)
    host.virsh("save", "vm", saved)
    change_image(site)
    for _ in range(3):
        with ThreadPoolExecutor(2) as threads:
            attempts = list(threads.map(lambda _: host.attempt("restore", saved), range(2)))
        assert all(attempt.returncode for attempt in attempts)
    host.virsh("start", "vm")
    site.write(host, "A")
