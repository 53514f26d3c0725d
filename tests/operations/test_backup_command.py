"""`atsfs backup` on files of no VM. tests/guests/test_nightly_backup.py has libvirt's part."""

import fcntl
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from backup_site import Site, backup, killed_at_each_step
from backups import atsfs, names, take, write_at
from mounted import KEEP_SIZE, PUNCH_HOLE, MiB, fallocate, opened, run
from processes import wait_until
from test_monitoring import without_volume

KINDS = ["plain", "volume", "plain through ssh", "volume through ssh"]


@pytest.fixture(scope="module")
def other_volume(make_shared_lab):
    lab = make_shared_lab(hosts=1)
    yield lab.hosts[0].mount
    lab.stop_hosts()
    lab.check()


@pytest.fixture
def make_site(here, tmp_path, other_volume):
    def make(kind="plain"):
        parent = Path(tempfile.mkdtemp(dir=other_volume)) if kind.startswith("volume") else tmp_path
        return Site(here, parent / "back ups'$x", tmp_path if "ssh" in kind else None)
    return make


def image_in(site, name="web.raw", size=4 * MiB):
    write_at(site.source / name, 0, size, name)
    return site.source / name


def change_at_random(image, dice):
    for _ in range(dice.randrange(4)):
        offset, length = dice.randrange(6 * MiB), dice.choice([1, 4096, 70_000, MiB + 5])
        action = dice.choice(["write", "write", "punch", "resize"])
        if action == "write":
            write_at(image, offset, length, dice.random())
        elif action == "punch":
            with opened(image) as file:
                fallocate(file, PUNCH_HOLE | KEEP_SIZE, offset, length)
        else:
            os.truncate(image, MiB + offset)


@pytest.mark.parametrize("kind", KINDS)
def test_every_backup_that_is_kept_restores_exactly(make_site, kind):
    site, dice = make_site(kind), random.Random(kind)
    image, nights = image_in(site), []
    for _ in range(9):
        change_at_random(image, dice)
        nights.append(image.read_bytes())
        assert site.run("--keep", "3")["done"] == 1
        kept = site.list(image)
        assert [site.content_of(image, "--at", one["name"]) for one in kept] == nights[-3:]
        assert names(image) == [kept[-1]["name"]]
    assert site.verify() == {"equal": 1, "only_readable": 0, "failed": []}
    assert len(list(site.destination.glob("data/*/*/*"))) <= 5
    assert all(len(names(copy)) == 3 for copy in site.destination.glob("data/*/*.raw"))


@pytest.mark.parametrize("kind", KINDS[:2])
def test_only_changes_are_sent_and_clones_stay_thin_both_ways(make_site, other_volume, kind):
    site = make_site(kind)
    template = image_in(site, "template.raw", 16 * MiB)
    clones = [site.source / f"clone{number}.raw" for number in range(4)]
    origin = take(template, "ready")
    for clone in clones:
        atsfs("clone", origin, clone)
        write_at(clone, MiB, 4096, clone.name)
    assert 16 * MiB < site.run()["sent_bytes"] < 17 * MiB
    assert int(run("du", "-sm", site.destination).stdout.split()[0]) < 40
    clones[0] = clones[0].rename(site.source / "renamed.raw")
    write_at(clones[0], 0, 4096)
    assert site.run()["sent_bytes"] < 20_000

    copy = other_volume / site.source.name
    site.restore(site.source, "--as", copy)
    assert sorted(os.listdir(copy)) == sorted(os.listdir(site.source))
    assert all((copy / image.name).read_bytes() == image.read_bytes() for image in (template, *clones))
    assert len(json.loads(atsfs("children", copy / "template.raw@ready", "--json").stdout)) == 4

    disks = {one["disk"]: one["path"] for one in site.list()}
    for disk, path in disks.items():
        assert site.content_of(disk) == Path(path).read_bytes()
        backup("forget", disk, "--from", *site.address)
    assert not list(site.destination.glob("data/*/*")) and not list(site.destination.glob("records/*/*"))


def test_a_restore_overwrites_only_when_told_and_only_the_same_disk(make_site):
    site = make_site()
    (site.source / "acme").mkdir(0o750)
    image = image_in(site, "acme/web.raw")
    os.chown(image, 7, 8)
    atsfs("limit", image, "--iops", "500")
    first = image.read_bytes()
    site.run()
    write_at(image, 0, MiB, "second")
    second = image.read_bytes()
    site.run()
    write_at(image, 0, MiB, "third")
    third = image.read_bytes()
    assert "--force" in site.restore(image, code=1).stderr
    with opened(image) as writer:
        os.pwrite(writer, third[:1], 0)
        site.restore(image, "--force", code=1)
    assert image.read_bytes() == third
    site.restore(image, "--force")
    assert image.read_bytes() == second
    site.restore(image, "--force", "--at", site.list(image)[0]["name"])
    assert image.read_bytes() == first
    assert site.run()["sent_bytes"] < 5 * MiB and site.content_of(image) == first

    atsfs("snapshot", "delete", "--all", image)
    image.unlink()
    stranger = image_in(site, "acme/web.raw", 2 * MiB).read_bytes()
    assert "another disk" in site.restore(image, "--force", code=1).stderr
    assert image.read_bytes() == stranger
    shutil.rmtree(image.parent)
    for _ in range(2):  # as after a kill
        site.restore(image)
    assert image.read_bytes() == first and not names(image)
    assert (image.stat().st_uid, image.stat().st_gid, image.parent.stat().st_mode & 0o777) == (7, 8, 0o750)
    assert "500 requests" in atsfs("limit", image).stdout


def test_a_disk_that_takes_anothers_name_does_not_prune_its_backups(make_site):
    site = make_site()
    one, other = image_in(site, "one.raw"), image_in(site, "other.raw")
    contents = {one["disk"]: Path(one["path"]).read_bytes() for one in (site.run("--keep", "1"), site.list())[1]}
    atsfs("snapshot", "delete", "--all", one)
    other.rename(one)
    site.run()
    assert {disk: site.content_of(disk) for disk in contents} == contents
    assert site.content_of(one) == one.read_bytes()


def test_small_files_and_odd_names_stay_replaceable(make_site):
    site = make_site("plain through ssh")
    files = {site.source / os.fsdecode(name): name for name in (b"-a @b\n%41", b"\xff\xfe", b"empty")}
    for night in range(2):
        for path, content in files.items():
            (site.source / "draft").write_bytes(content * night)
            (site.source / "draft").rename(path)
        assert site.run("--keep", "1")["done"] == 3
        assert all(site.content_of(path) == content * night for path, content in files.items())
    assert len(site.list()) == 3 and site.verify()["equal"] == 3


def test_an_overlay_is_restored_only_onto_its_backing_file_as_it_was(make_site):
    site = make_site()
    base, overlay = image_in(site, "base.raw"), site.source / "top.qcow2"
    run("qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", base, overlay)
    site.run()
    write_at(base, 0, 4096, "committed")
    overlay.unlink()
    assert "backing file" in site.restore(overlay, code=1).stderr
    site.restore(base, "--force")
    site.restore(overlay)
    atsfs("snapshot", "delete", "--all", base)
    for path in (overlay, base):
        path.unlink()
    site.restore(overlay)
    run("qemu-img", "check", overlay)


def test_damage_is_found_named_and_mended_by_the_next_round(make_site):
    site = make_site()
    image = image_in(site)
    assert site.overdue() == ["web.raw"]
    site.run("--keep", "5")
    assert site.overdue() == [] and site.overdue("--older-than", "1ms") == ["web.raw"]
    (stream,) = site.destination.glob("data/*/*/*")
    write_at(stream, MiB, 1, "rot")
    site.restore(image, "--as", site.source / "new.raw", code=1)
    assert os.listdir(site.source) == ["web.raw"]
    assert "corrupt" in site.verify(code=1)["failed"][0]["problem"]
    assert site.overdue() == ["web.raw"]
    assert site.run()["sent_bytes"] > 4 * MiB
    assert site.verify()["equal"] == 1 and site.overdue() == []
    assert [one["state"] for one in site.list()] == ["damaged", "good"]


def test_a_lost_record_or_a_copy_that_was_written_costs_no_data(make_site):
    site = make_site("volume")
    image = image_in(site)
    site.run("--keep", "1")
    (copy,), (record,) = site.destination.glob("data/*/*"), site.destination.glob("records/*/*")
    write_at(copy, 0, 4096, "by a guest at the other site")
    written = copy.read_bytes()
    assert "somebody has written" in site.run(code=1)["failed"][0]["problem"]
    kept = take(copy, "kept")
    site.run()
    assert kept.read_bytes() == written and site.content_of(image) == image.read_bytes()
    before = names(copy)
    record.write_text(record.read_text().replace('"identity":', '"identity":1', 1))
    assert "damaged" in site.run(code=1)["failed"][0]["problem"]
    record.unlink()
    site.run(code=1)
    assert names(copy) == before


def test_bad_input_changes_nothing(make_site):
    site = make_site()
    image = image_in(site)
    for options in (["--keep", "0d"], ["--keep", ""], ["--keep", "7x"], ["--keep", "7d,"], ["--keep", "1d,2d"],
                    ["--daily", "24:00"], ["--ssh", "true"]):
        backup("run", site.source, "--to", site.destination, *options, code=1)
    for place in (":/x", "-oProxyCommand=true:/x", "site2:relative", site.source / "inside", site.destination / "a/b"):
        backup("run", site.source, f"--to={place}", code=1)
    backup("run", image, "--to", site.destination, code=1)
    assert not site.destination.exists() and not names(image) and os.listdir(site.source) == ["web.raw"]

    site.run()
    for when in ("2027-02-30", "soon", "7", "1999-01-01", "3d"):
        site.restore(image, "--force", "--at", when, code=1)
    backup("forget", image, "--from", site.destination, code=1)
    site.destination.rename(site.destination.with_name("unmounted"))
    site.destination.mkdir()
    assert "is it mounted" in backup("run", site.source, "--to", site.destination, code=1).stderr
    assert not os.listdir(site.destination)
    backup("stop", site.source, "--to", site.destination)
    assert not names(image) and site.overdue() == ["web.raw"]


@pytest.mark.parametrize("kind", KINDS[:2])
def test_a_round_that_is_killed_at_any_step_spoils_nothing(make_site, tmp_path, kind):
    site = make_site(kind)
    image = image_in(site, size=MiB)
    site.run("--keep", "1")
    good, by_hand = [image.read_bytes()], take(image, "by-hand")
    calls = "renameat,linkat,unlink,fsetxattr,wait4,pwrite64"
    for step, attempt in enumerate(killed_at_each_step(site.run_command(), calls, tmp_path)):
        write_at(image, 4096 * step, 4096, step)
        good.append(image.read_bytes())
        is_done = attempt().returncode == 0
        good = good[good.index(site.content_of(image)):]
        assert len(names(image)) <= 3 and by_hand.exists() and (len(good) == 1 or not is_done)
    assert step > 12
    assert site.run()["sent_bytes"] < MiB
    assert site.content_of(image) == image.read_bytes() and len(site.list()) == 1
    assert names(image) == ["by-hand", site.list()[0]["name"]]


def test_hosts_share_a_round_and_finish_that_of_one_that_dies(make_lab, tmp_path):
    lab = make_lab(hosts=3, stale_window="4s", grace="2s", mount_options=["--metrics", "127.0.0.1:0"])
    first, second, third = lab.hosts
    site = Site(first.mount, tmp_path / "backups", tmp_path)
    images = [image_in(site, f"{number}.raw", MiB) for number in range(12)]
    site.run("--daily", "03:00", "--parallel", "2")
    # The first host's second connection stalls, while it has a claim on a disk.
    ssh, stalled = Path(site.address[2]), tmp_path / "stalled"
    ssh.write_text(ssh.read_text().replace("shift\n", f"""shift
if [ "$STALL" ] && ! mkdir {tmp_path}/1 2>/dev/null && ! mkdir {tmp_path}/2 2>/dev/null; then
  touch {stalled}; exec sleep 600
fi
"""))
    contents = [(write_at(image, 0, 4096, "second"), image.read_bytes())[1] for image in images]
    leader = subprocess.Popen(site.run_command(), env=os.environ | {"STALL": "1"}, start_new_session=True)
    try:
        wait_until(stalled.exists, "the first host to stall")
        os.killpg(leader.pid, signal.SIGSTOP)
        first.kill()
        helpers = [subprocess.Popen([first.program, "backup", "join", host.mount, "--json"], stdout=subprocess.PIPE)
                   for host in (second, third)]
    finally:
        os.killpg(leader.pid, signal.SIGKILL)
        leader.wait()
    reports = [json.loads(helper.communicate(timeout=120)[0]) for helper in helpers]
    assert [report["done"] for report in reports] == [12, 12] and sum(one["done_here"] for one in reports) > 0
    for image, content in zip(images, contents):
        assert site.content_of(second.mount / image.name) == content
    # Only the disk that its other worker had just sent can have been taken again.
    assert len(site.list()) in (24, 25)
    assert backup("join", second.mount).stdout == ""
    address = second.log_text().partition("metrics are at ")[2].split()[0]
    metrics = run("python3", "-c", f"import urllib.request as u; print(u.urlopen('{address}').read().decode())").stdout
    assert f'atsfs_backup_failed_files{{directory="{second.mount}",destination="{site.address[0]}"}} 0' in (
        without_volume(metrics)
    )


def test_a_host_that_joins_late_does_just_what_is_left(make_lab, tmp_path):
    """It learns of the others' work all at once, and must not take the last round's for it."""
    first, second = make_lab(hosts=2).hosts
    site = Site(first.mount, tmp_path / "backups")
    images = [image_in(site, f"{number}.raw", MiB) for number in range(16)]
    site.run("--daily", "03:00", "--parallel", "4")
    contents = [(write_at(image, 0, 4096, "second"), image.read_bytes())[1] for image in images]
    with ExitStack() as held:
        for record in list(site.destination.glob("records/*/*.json"))[:3]:  # each holds up one worker
            fcntl.flock(held.enter_context(open(site.destination / "locks" / record.parent.name / record.stem, "w")),
                        fcntl.LOCK_EX)
        leader = subprocess.Popen(site.run_command(), start_new_session=True)
        held.callback(leader.wait)
        held.callback(os.killpg, leader.pid, signal.SIGKILL)
        (attribute,) = (name for name in os.listxattr(images[0]) if name.startswith("trusted.atsfs.backup."))
        wait_until(lambda: sum(json.loads(os.getxattr(image, attribute))[1] == 2 for image in images) == 13,
                   "the other disks")
    report = json.loads(backup("join", second.mount, "--json").stdout)
    assert (report["done"], report["done_here"]) == (16, 3)
    assert [site.content_of(image) for image in images] == contents


def test_a_backup_that_is_delayed_cannot_prune_a_later_one(make_site, tmp_path):
    """Without the claims, as after a fence."""
    site, gate = make_site("plain through ssh"), tmp_path / "gate"
    (note := site.source / "nvram").write_text("old")
    site.run("--keep", "1")
    ssh = Path(site.address[2])
    hold_up = f"""read -r a; echo "$a"; read -r b || exit; echo "$b"; read -r c; touch {gate}
        while [ -e {gate} ]; do sleep 0.05; done; echo "$c"; exec cat"""
    ssh.write_text(ssh.read_text().replace("shift\n", f"""shift
[ -z "$DELAY" ] || {{ bash -c '{hold_up}' | {site.run_command()[0]} backup serve; exit; }}
""").replace('echo "$', 'printf "%s\\n" "$'))
    with subprocess.Popen(site.run_command("--parallel", "1"), env=os.environ | {"DELAY": "1"}) as late:
        wait_until(gate.exists, "its put")
        for claim in site.source.parent.glob(".backups/claims/*/*"):
            claim.unlink()
        note.write_text("new")
        site.run()
        ssh.write_text(ssh.read_text().replace("$DELAY", ""))
        gate.unlink()
    assert late.returncode == 0 and site.content_of(note) == b"new"


def test_no_restore_falls_back_or_leaves_a_file_out_in_silence(make_site):
    site = make_site()
    image, other = image_in(site), image_in(site, "other.raw")
    site.run()
    before = set(site.destination.glob("data/*/*/*"))
    write_at(image, 0, 4096, "second")
    site.run()
    (disk,) = {one["disk"] for one in site.list(image)}
    (newest,) = set(site.destination.glob(f"data/*/{disk}/*")) - before
    newest.unlink()
    content, copy = image.read_bytes(), site.destination.with_name("copy")
    assert "missing" in site.restore(image, "--force", code=1).stderr and image.read_bytes() == content
    assert "web.raw" in site.restore(site.source, "--as", copy, code=1).stderr and os.listdir(copy) == [other.name]
    next(site.destination.glob(f"records/*/{disk}.json")).unlink()
    assert disk in site.restore(site.source, "--as", copy, code=1).stderr
    site.verify(code=1)
    assert site.overdue() == ["web.raw"]


def test_a_job_prunes_only_by_the_rules_of_all_that_have_the_disk(make_site):
    site = make_site()
    (site.source / "acme").mkdir()
    image, tenant = image_in(site, "acme/web.raw"), Site(site.source / "acme", site.destination)
    for _ in range(3):
        tenant.run("--keep", "4")
        site.run("--keep", "1")
    assert len(site.list()) == 4
    backup("stop", tenant.source, "--to", *site.address)
    os.truncate(image, 0)  # it stays the same disk
    tenant.run()
    assert len({one["disk"] for one in site.list()}) == 1 and len(site.list()) == 5


def test_a_disk_that_enters_a_job_with_a_shorter_rule_keeps_its_history(make_site):
    site = make_site()
    gold, scratch = (Site(site.source / name, site.destination) for name in ("gold", "scratch"))
    for job in (gold, scratch):
        job.source.mkdir()
    image = image_in(gold)
    yesterday, today, tomorrow = (os.environ | {"TZ": f"XXX{hours:+}"} for hours in (24, 0, -24))
    gold.run("--keep", "2d", env=yesterday)
    (first,) = site.list()
    image.rename(scratch.source / image.name)
    for day in (yesterday, today):
        scratch.run("--keep", "1", env=day)
        assert len(site.list()) == 2 and first["name"] in {one["name"] for one in site.list()}
    scratch.run(env=tomorrow)
    (last,) = site.list()
    assert last["name"] != first["name"]


def test_a_disk_that_comes_back_to_a_job_keeps_that_jobs_days(make_site):
    site = make_site()
    gold, scratch = (Site(site.source / name, site.destination) for name in ("gold", "scratch"))
    for job in (gold, scratch):
        job.source.mkdir()
    image, yesterday = image_in(gold), os.environ | {"TZ": "XXX+24"}
    gold.run("--keep", "7d", env=yesterday)
    (first,) = site.list()
    image = image.rename(scratch.source / image.name)
    scratch.run("--keep", "1", env=yesterday)
    image.rename(gold.source / image.name)
    gold.run()
    assert first["name"] in {one["name"] for one in site.list()}


def test_an_overlay_is_not_restored_to_where_its_header_leads_to_other_content(make_site):
    site = make_site()
    base, copy = image_in(site, "base.raw"), site.destination.with_name("copy")
    for name, backing in (("absolute", base), ("relative", base.name)):
        run("qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", backing, site.source / name)
    site.run()
    write_at(base, 0, 4096, "committed")
    assert "absolute" in site.restore(site.source, "--as", copy, code=1).stderr
    assert sorted(os.listdir(copy)) == ["base.raw", "relative"]


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "overwritten"])
def test_a_restore_that_is_killed_at_any_step_is_finished_by_the_next(make_site, tmp_path, is_lost):
    """If the image is lost, a night comes in between."""
    site = make_site()
    image = image_in(site, size=MiB)
    content = image.read_bytes()
    site.run("--keep", "1")
    command = [site.run_command()[0], "backup", "restore", image, "--from", *site.address, *["--force"] * (not is_lost)]
    calls = "renameat2,linkat,unlink,setxattr,utimensat,pwrite64,wait4"
    for step, attempt in enumerate(killed_at_each_step(command, calls, tmp_path)):
        atsfs("snapshot", "delete", "--all", image)
        write_at(image, 0, 4096, step)
        spoilt = image.read_bytes()
        if is_lost:
            image.unlink()
        attempt()
        assert image.read_bytes() in (content, *[spoilt] * (not is_lost)) if image.exists() else is_lost
        if is_lost:
            site.run()
        if not is_lost or not image.exists():
            wait_until(lambda: run(*command, check=False).returncode == 0, "what was killed to let go")
        assert image.read_bytes() == content
    assert step > 8 and os.listdir(site.source) == ["web.raw"]


def test_neither_a_snapshot_in_use_nor_nights_that_fail_stop_later_backups(make_site):
    site = make_site()
    image = image_in(site)
    site.run("--keep", "1")
    with open(f"{image}@{names(image)[0]}", "rb") as reader:
        fcntl.lockf(reader, fcntl.LOCK_SH, 1, 201)
        for night in range(3):
            write_at(image, 0, 4096, night)
            assert site.run()["warnings"] and site.content_of(image) == image.read_bytes()
    assert not site.run()["warnings"] and len(names(image)) == 1
    for _ in range(3):  # no stream fits
        write_at(image, 0, MiB, "large")
        site.run(code=1, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000)))
        assert len(names(image)) == 1
    assert site.run()["sent_bytes"] < 2 * MiB and site.content_of(image) == image.read_bytes()
