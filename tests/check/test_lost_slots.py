"""What a repair makes of a dead writer's journal once the slot that held its tail is destroyed."""

import os

import pytest
from lab_host import RESTART
from qemu_io import QemuIo
from test_after_a_repair import repair
from test_repair_evidence import overwrite

from known_issues import expect, known_issue
from mounted import MiB, doomed, opened
from processes import wait_until

# In sectors, for the volume of small_lab(): docs/format.md.
PAGE = 8
RING = 128 * PAGE
FIRST_COPY = 2056
SECOND_COPY = FIRST_COPY + 2 * RING


def small_lab(make_lab, hosts=1, **options):
    return make_lab(hosts=hosts, size="1G", stale_window="3s", **options,
                    format_options=["--max-hosts", "2", "--max-files", "64", "--journal-size", "1M"])


def lab_with_filled_journals(make_lab, hosts=1):
    """Those of both slots, since a restart changes to the other."""
    lab = small_lab(make_lab, hosts=2)

    def is_filled(host):
        slot = lab.json("inspect", lab.url, "slot", host.name)["records"][0]["fields"]
        return slot["bulletin"]["filled_end"] >= RING // PAGE

    wait_until(lambda: all(map(is_filled, lab.hosts)), "the filling of the journals")
    for host in lab.hosts[hosts:]:
        host.stop()
    return lab


def wipe(lab, first, end):
    for sector in range(first, end, 2048):
        overwrite(lab, sector, bytes(min(2048, end - sector) * 512))


def wipe_slots(lab):
    overwrite(lab, 0, bytes(MiB))


def write_blocks(file, count):
    """Each takes about two pages of the journal."""
    for block in range(count):
        os.pwrite(file, b"data", block * MiB)
        os.fsync(file)


def has_blocks(path, count):
    with opened(path) as file:
        return all(os.pread(file, 4, block * MiB) == b"data" for block in range(count))


def repaired_image(lab):
    repair(lab)
    (image,) = lab.hosts[0].start().mount.rglob("*image")
    return image


@pytest.mark.parametrize("earlier_blocks", [0, 40])
@pytest.mark.parametrize("wiped_pages", [0, 4, 40, 128])  # 40 leave only the earlier life's
def test_a_file_keeps_its_name_only_if_the_start_of_its_journal_is_there(make_lab, earlier_blocks, wiped_pages):
    lab = small_lab(make_lab)
    host = lab.hosts[0]
    if earlier_blocks:
        with opened(host.mount / "other") as file:
            write_blocks(file, earlier_blocks)
        host.stop()
        host.start()
    with doomed(host.mount / "image") as file:
        write_blocks(file, 10)
        host.kill()
    wipe_slots(lab)
    wipe(lab, FIRST_COPY, SECOND_COPY + wiped_pages * PAGE)
    image = repaired_image(lab)
    if wiped_pages:
        assert image.parent.name == "lost+found"
    else:
        assert image.name == "image" and has_blocks(image, 10)


def test_a_ring_that_has_wrapped_has_lost_nothing(make_lab):
    lab = small_lab(make_lab)
    with doomed(lab.hosts[0].mount / "image") as file:
        write_blocks(file, 150)
        lab.hosts[0].kill()
    wipe_slots(lab)
    image = repaired_image(lab)
    assert image.name == "image" and has_blocks(image, 150)


def run(guest, command):
    assert guest.ask(command) + guest.ask("flush") == ""


def make_image(host):
    with opened(host.mount / "image") as file:
        write_blocks(file, 1)
        os.ftruncate(file, 8 * MiB)
    host.stop()
    return host.start().mount / "image"


def image_after_a_restart(lab, block=None):
    host = lab.hosts[0]
    with QemuIo(make_image(host), "raw", "on") as guest:
        run(guest, "write -q -P 7 4k 4k")
        host.kill_daemon(RESTART).start()
        if block is not None:
            run(guest, f"write -q -P 8 {block}M 4k")
        host.kill()
    wipe_slots(lab)
    image = repaired_image(lab)
    if block is not None:
        assert image.read_bytes()[block * MiB] == 8
    return image


def image_after_an_earlier_repair(lab):
    host = lab.hosts[0]
    with QemuIo(make_image(host), "raw", "on") as guest:
        run(guest, "read -q 0 4k")
        host.kill()
    overwrite(lab, 0, bytes(512))
    repair(lab)
    host.start().stop()
    wipe_slots(lab)
    return repaired_image(lab)


def image_of_a_host_that_has_never_written(lab):
    first, second = lab.hosts
    make_image(first)
    first.stop()
    with QemuIo(second.mount / "image", "raw", "on") as guest:
        run(guest, "read -q 0 4k")
        second.kill()
    wipe_slots(lab)
    return repaired_image(lab)


@pytest.mark.parametrize("block", [None, 0, 5], ids=["idles", "overwrites", "allocates"])
def test_a_sound_image_keeps_its_name_after_a_restart(make_lab, block):
    assert image_after_a_restart(lab_with_filled_journals(make_lab), block).name == "image"


def test_a_sound_image_keeps_its_name_after_an_earlier_repair(make_lab):
    assert image_after_an_earlier_repair(lab_with_filled_journals(make_lab)).name == "image"


def test_a_sound_image_keeps_its_name_if_its_host_has_never_written(make_lab):
    assert image_of_a_host_that_has_never_written(lab_with_filled_journals(make_lab, hosts=2)).name == "image"


def die_after_a_restart(host):
    """The new daemon has the second ring."""
    with QemuIo(make_image(host), "raw", "on") as guest:
        run(guest, "write -q -P 7 4k 4k")
        host.kill_daemon(RESTART).start()
        for block in (5, 6, 7):
            run(guest, f"write -q -P 8 {block}M 4k")
        host.kill()


@pytest.mark.parametrize("wiped_pages", [2, 128])
def test_a_restart_does_not_excuse_one_wipe_over_both_copies(make_lab, wiped_pages):
    lab = small_lab(make_lab)
    die_after_a_restart(lab.hosts[0])
    wipe_slots(lab)
    wipe(lab, FIRST_COPY, SECOND_COPY)  # the predecessor's second copy still shows the restart
    wipe(lab, SECOND_COPY + RING, SECOND_COPY + RING + wiped_pages * PAGE)
    assert repaired_image(lab).parent.name == "lost+found"


@pytest.mark.parametrize("wiped_pages", [2, 128])
def test_the_loss_of_the_first_pages_since_a_restart_is_not_silent(make_lab, wiped_pages):
    lab = small_lab(make_lab)
    die_after_a_restart(lab.hosts[0])
    wipe_slots(lab)
    for ring in (FIRST_COPY + RING, SECOND_COPY + RING):
        wipe(lab, ring, ring + wiped_pages * PAGE)
    image = repaired_image(lab)
    assert image.name != "image" or image.read_bytes()[5 * MiB] == 8


def die_after_two_restarts(host, before, after):
    with opened(host.mount / "image") as file:
        os.ftruncate(file, 200 * MiB)
    with QemuIo(host.mount / "image", "raw", "on") as guest:
        for block in range(before + after):
            for _ in range(2 * (block == before)):
                host.kill_daemon(RESTART).start()
            run(guest, f"write -q -P 8 {block}M 4k")
        host.kill()


def assert_nothing_is_lost_in_silence(lab, count):
    image = repaired_image(lab)
    with opened(image) as file:
        lost = [block for block in range(count) if os.pread(file, 4, block * MiB) != b"\x08" * 4]
    assert image.name != "image" or not lost


@pytest.mark.parametrize("first_page", [None, 0, 1])
def test_a_wipe_of_both_copies_that_spares_the_first_place(make_lab, first_page):
    lab = small_lab(make_lab)
    die_after_two_restarts(lab.hosts[0], 5, 5)
    wipe_slots(lab)
    if first_page is not None:
        for ring in (FIRST_COPY, SECOND_COPY):
            wipe(lab, ring + first_page * PAGE, ring + RING)
    assert_nothing_is_lost_in_silence(lab, 10)


@pytest.mark.parametrize("pages", [0, 4, 40])
def test_one_wipe_from_the_start_over_a_life_that_went_round_the_end(make_lab, pages):
    lab = small_lab(make_lab)
    die_after_two_restarts(lab.hosts[0], 115, 25)
    wipe_slots(lab)
    wipe(lab, FIRST_COPY, SECOND_COPY + pages * PAGE)
    assert_nothing_is_lost_in_silence(lab, 140)


def image_of_a_guest_that_only_reads(lab):
    host = lab.hosts[0]
    with QemuIo(make_image(host), "raw", "on") as guest:
        run(guest, "read -q 0 4k")
        host.kill()
    wipe_slots(lab)
    return repaired_image(lab)


@known_issue("a ring that was never filled looks like a wiped one")
@pytest.mark.parametrize("hosts, story", [
    pytest.param(1, image_of_a_guest_that_only_reads, id="reads"),
    pytest.param(1, image_after_a_restart, id="idles"),
    pytest.param(1, lambda lab: image_after_a_restart(lab, 0), id="overwrites"),
    pytest.param(1, lambda lab: image_after_a_restart(lab, 5), id="allocates"),
    pytest.param(1, image_after_an_earlier_repair, id="repaired"),
    pytest.param(2, image_of_a_host_that_has_never_written, id="second_host")])
def test_a_sound_image_keeps_its_name_beside_an_unfilled_journal(make_lab, hosts, story):
    lab = small_lab(make_lab, hosts, mount_options=["--zero-ahead", "0"])
    expect(story(lab).name == "image", "it was set aside")
