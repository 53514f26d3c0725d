"""Quotas and limits on directories, protected images, and hosts that are drained or forgotten."""

import errno
import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from history.clients import relay
from mounted import GiB, KiB, MiB, fallocate, opened, run
from operations.test_limit import Exported, ExportedAsFile, Mounted, knows, least_seconds, seconds_for, threads
from processes import program, wait_until

pytestmark = pytest.mark.timeout(180)


def quota(lab, directory, *size):
    return json.loads(lab.atsfs("quota", directory, *size, "--json").stdout)


def sparse(path, size=4 * GiB):
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "wb") as file:
        file.truncate(size)
    return path


def fill(write, most=2048, piece=4 * KiB):
    """Returns how many MiB took a write before ENOSPC."""
    for count in range(most):
        try:
            write(count * MiB, b"q" * piece)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return count
    raise AssertionError("it was never refused")


def fill_file(path, **options):
    with opened(path, os.O_RDWR | os.O_CREAT) as file:
        return fill(lambda offset, data: os.pwrite(file, data, offset), **options)


@threads
@pytest.mark.parametrize("front_end", [Mounted, ExportedAsFile])
def test_a_quota_stops_growth_beneath_it_and_nothing_else(make_lab, front_end, options):
    lab = make_lab(hosts=1, size="4G", cache="protected", mount_options=options)
    mount = lab.hosts[0].mount
    image = sparse(mount / "acme" / "web" / "disk")
    assert quota(lab, mount / "acme", "200M") == {"quota_bytes": 200 * MiB, "used_bytes": 0}
    with front_end(lab, image) as disk:
        assert fill(lambda offset, data: disk.perform(relay.WRITE, offset, len(data), data)) == 200
        disk.perform(relay.WRITE, 7 * MiB, 4 * KiB, b"o" * 4 * KiB)
        assert fill_file(mount / "acme" / "new") == 0
        (mount / "neighbour").write_bytes(b"n" * 8 * MiB)
        disk.perform(relay.DISCARD, 0, 10 * MiB)
        assert fill_file(mount / "acme" / "new", piece=MiB) == 10
    assert "the quota of 200 MiB on /acme/" in lab.hosts[0].log_text()
    assert quota(lab, mount / "acme", "off") == {"quota_bytes": None, "used_bytes": 200 * MiB}
    (mount / "acme" / "more").write_bytes(b"m" * 8 * MiB)


def test_a_guest_on_a_socket_waits_at_its_quota_and_goes_on_when_a_peer_raises_it_or_moves_the_disk(make_lab):
    lab = make_lab(size="4G", cache="protected")
    host, peer = lab.hosts
    image = sparse(host.mount / "acme" / "disk")
    quota(lab, image.parent, "20M")
    with ThreadPoolExecutor(1) as guest, Exported(lab, image) as disk:
        writes = [guest.submit(disk.perform, relay.WRITE, at * MiB, 4 * KiB, b"q" * 4 * KiB) for at in range(30)]
        writes[19].result(60)
        assert quota(lab, image.parent)["used_bytes"] == 20 * MiB and not writes[20].done()
        quota(lab, peer.mount / "acme", "25M")
        writes[24].result(60)
        assert not writes[25].done()
        (peer.mount / "acme" / "disk").rename(peer.mount / "disk")
        for write in writes:
            write.result(60)


def test_a_reservation_that_is_too_large_takes_nothing_and_the_tightest_quota_holds(make_lab):
    lab = make_lab(hosts=1, size="4G")
    outer = lab.hosts[0].mount / "reseller"
    image = sparse(outer / "acme" / "disk", 0)
    quota(lab, outer, "100M")
    quota(lab, image.parent, "1G")
    with opened(image, os.O_RDWR) as file:
        with pytest.raises(OSError) as refusal:
            fallocate(file, 0, 0, 101 * MiB)
        assert refusal.value.errno == errno.ENOSPC and quota(lab, outer)["used_bytes"] == 0
        fallocate(file, 0, 0, 90 * MiB)
    nameless = os.open(image.parent, os.O_TMPFILE | os.O_RDWR)
    try:
        assert fill(lambda offset, data: os.pwrite(nameless, data, offset)) == 10
    finally:
        os.close(nameless)


def test_hosts_that_race_overshoot_a_quota_by_at_most_two_credits_each(make_lab):
    lab = make_lab(hosts=3, size="4G", cache="protected")
    (lab.hosts[0].mount / "acme").mkdir()
    for host in lab.hosts:
        quota(lab, host.mount / "acme", "256M")
    with ThreadPoolExecutor(3) as guests:
        taken = sum(guests.map(lambda host: fill_file(host.mount / "acme" / host.name), lab.hosts))
    assert 256 <= taken <= 256 + 3 * 2 * 64
    assert quota(lab, lab.hosts[1].mount / "acme")["used_bytes"] == taken * MiB


def test_a_quota_outlasts_a_restart_and_holds_when_it_was_restored_as_an_attribute(make_lab):
    lab = make_lab(hosts=1, size="4G")
    host = lab.hosts[0]
    (host.mount / "acme").mkdir()
    os.setxattr(host.mount / "acme", "trusted.atsfs.quota", str(40 * MiB).encode())
    host.stop()
    host.start()
    assert fill_file(host.mount / "acme" / "disk") == 40


def test_bad_quotas_change_nothing(make_lab):
    lab = make_lab(hosts=1)
    image = sparse(lab.hosts[0].mount / "acme" / "disk")
    for arguments, complaint in [((image, "1G"), "not a directory"), ((image.parent, "500"), "give a unit"),
                                 ((image.parent, "lots"), "lots"), ((lab.directory, "1G"), "atsfs")]:
        refusal = lab.atsfs("quota", *arguments, check=False)
        assert refusal.returncode != 0 and complaint in refusal.stderr
    assert quota(lab, image.parent)["quota_bytes"] is None


def test_each_file_inherits_the_caps_that_it_lacks(make_lab):
    lab = make_lab(size="4G", cache="protected")
    host, peer = lab.hosts
    image = sparse(host.mount / "acme" / "web" / "disk")
    with Mounted(lab, image) as disk:
        lab.atsfs("limit", peer.mount / "acme", "--iops", 400, "--bandwidth", "1G")
        wait_until(lambda: seconds_for(disk, 2, 512) and knows(host, f"iops=400 bandwidth={GiB}"), "the caps")
        assert seconds_for(disk, 400, 4 * KiB) > least_seconds(400, 400)
        own = json.loads(lab.atsfs("limit", image, "--iops", 900, "--json").stdout)
        assert own == {"iops": 900, "bytes_per_second": GiB}
    with opened(image.with_name("new"), os.O_RDWR | os.O_CREAT):
        assert knows(host, f"iops=400 bandwidth={GiB}")


def test_not_even_root_changes_a_protected_image_on_any_host(make_lab):
    lab = make_lab()
    template, content = lab.hosts[0].mount / "template", os.urandom(2 * MiB)
    with open(template, "wb") as file:
        file.write(content)
        file.flush()
        assert "is writing this file" in lab.atsfs("protect", lab.hosts[1].mount / "template", check=False).stderr
    lab.wait_for_release("template")
    with opened(lab.hosts[1].mount / "template", os.O_RDWR) as earlier:
        lab.atsfs("protect", template)
        with pytest.raises(PermissionError):
            os.pwrite(earlier, b"x", 0)
    for host in lab.hosts:
        image, other = host.mount / "template", sparse(host.mount / f"other-{host.name}", 1)
        for change in (image.unlink, lambda: image.rename(other), lambda: other.rename(image),
                       lambda: image.rename(image.with_name("moved")), lambda: os.truncate(image, 0),
                       lambda: open(image, "r+b"), lambda: open(image, "wb")):
            with pytest.raises(PermissionError):
                change()
        assert lab.atsfs("cp", "--force", other, image, check=False).returncode != 0
        os.chown(image, 0, 0)  # as libvirt does with a backing file
        overlay = host.mount / f"{host.name}.qcow2"
        run("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", image, overlay)
        run("qemu-io", "-c", "write 0 4k", overlay)
        assert image.read_bytes() == content
    lab.atsfs("unprotect", lab.hosts[1].mount / "template")
    template.unlink()


def test_a_drained_host_is_no_target_until_it_is_undrained(make_lab):
    lab = make_lab()
    source, target = lab.hosts
    image = sparse(source.mount / "disk")
    asking = ("can-migrate", target.mount / "disk", "--from", source.name)
    assert "no host is named" in lab.atsfs("host", "drain", source.mount, "nobody", check=False).stderr
    with Exported(lab, image) as disk:
        disk.perform(relay.WRITE, 0, 512, bytes(512))
        lab.atsfs("host", "drain", source.mount, target.name)
        target.stop()
        target.start()
        assert "is drained" in lab.atsfs(*asking, check=False).stderr
        lab.atsfs("host", "undrain", source.mount, target.name)
        lab.atsfs(*asking)


def test_a_scrapped_host_is_forgotten_and_a_live_one_is_not(make_lab):
    lab = make_lab()
    host, scrapped = lab.hosts

    def listed():
        return [each["name"] for each in lab.json("hosts")["hosts"]]

    assert "still mounted" in lab.atsfs("host", "forget", host.mount, scrapped.name, check=False).stderr
    scrapped.kill()
    lab.atsfs("evict", host.mount, scrapped.name)
    assert "has not come back" in lab.atsfs("status", host.mount, check=False).stdout
    lab.atsfs("host", "forget", host.mount, scrapped.name)
    assert listed() == [host.name] and "has not come back" not in lab.atsfs("status", host.mount, check=False).stdout
    scrapped.start()
    assert listed() == [host.name, scrapped.name]


def test_a_grow_that_strands_space_says_so(make_lab):
    lab = make_lab(hosts=1, size="1G", format_options=["--max-size", "2G"])
    lab.san.grow("3G")
    answer = lab.atsfs("grow", lab.hosts[0].mount, check=False)
    assert answer.returncode == 1 and "has grown" in answer.stdout and "stay unused" in answer.stderr


@pytest.mark.parametrize("typed, answer", [
    (["stauts", "/srv"], "Did you mean 'status'?"), (["unprot"], "Did you mean 'unprotect'?"),
    (["host", "drian", "/srv", "a"], "Did you mean 'drain'?"), (["xylophone"], "See `atsfs --help`"),
    (["list", "/srv"], "Did you mean 'ls'?"), (["kee"], "See `atsfs --help`"),
    (["ls", "/srv", "--jsno"], "Did you mean '--json'?"), (["ls", "--holdre=a", "/srv"], "Did you mean '--holder'?"),
])
def test_a_mistyped_command_gets_a_suggestion(typed, answer):
    refusal = run(program("atsfs"), *typed, check=False)
    assert refusal.returncode == 2 and answer in refusal.stderr
