"""The LUN has no room for a key, and all of its keys are under one host name."""

import shutil

from lab_host import Host
from processes import wait_until


def lab_with_a_full_lun(cast, **san_options):
    lab = cast.lab(hosts=1, grace="8s", stale_window="600s", san_options=san_options)
    wait_until(lambda: lab.hosts[0].state()["paths"][0]["sessions"] == 4, "every session")
    lab.san.options.append(f"--max-registrations={len(keys_of(lab))}")
    return lab, lab.hosts[0]


def keys_of(lab):
    return {each["key"] for each in lab.san.status()["registrations"]}


def boot_again(lab, host):
    host.remove()
    shutil.rmtree(host.run_directory, ignore_errors=True)
    lab.san.restart()
    host.start(wait=False)
    wait_until(lambda: host.is_mounted() or not host.is_running(), "the mount", 120)


def test_a_host_boots_although_dead_hosts_keys_fill_the_lun(cast):
    lab, host = lab_with_a_full_lun(cast)
    (host.mount / "file").write_text("saved")
    boot_again(lab, host)
    assert (host.mount / "file").read_text() == "saved"


def test_a_live_machine_with_the_same_host_name_keeps_its_keys(cast):
    lab, host = lab_with_a_full_lun(cast)
    lab.san.restart()
    keys = keys_of(lab)
    twin = Host(host.name, lab.url, lab.directory / "twin")
    cast.callback(twin.remove)
    twin.start(wait=False)
    wait_until(lambda: not twin.is_running(), "its refusal", 300)
    assert "no room for another key" in twin.log_text()
    assert keys_of(lab) == keys
    (host.mount / "file").write_text("served")
    assert "fenced" not in host.log_text()
