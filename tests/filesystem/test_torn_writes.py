"""A write that the array cuts off leaves garbage in whole physical sectors. No byte that it was not
asked to change may be among them."""

import mmap
import os

import pytest

from mounted import KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE, GiB, KiB, MiB, fallocate, opened, pattern, run

PAGE = 4 * KiB


@pytest.fixture(scope="module", params=["volatile", "protected"])
def lab(make_shared_lab, request):
    """Workers write only if the cache is protected."""
    return make_shared_lab(hosts=1, size="4G", cache=request.param,
                           mount_options=["--workers=2", "--eager-workers"])


@pytest.fixture
def image(lab, request):
    yield lab.hosts[0].mount / request.node.name
    lab.san.clear()


def tear_next_write(lab, image, offset, length):
    """The next one that touches those bytes of the image's first block."""
    root = lab.json("inspect", lab.url, "root", f"/{image.name}")["records"][0]
    first = (root["fields"]["entries"]["0"] * MiB + offset) // 512
    lab.san.fault("tear", op="write", garbage=True, count=1, sectors=f"{first}+{length // 512}")


@pytest.mark.parametrize("through", ["mount", "export"])
@pytest.mark.parametrize("size, offset, length", [
    (3000, 3000, 80), (64 * KiB, 512, 512), (64 * KiB, 63 * 512, PAGE), (MiB, 512, 512 * KiB)])
def test_a_torn_write_spoils_nothing_beside_it(lab, image, through, size, offset, length):
    image.write_bytes(model := bytearray(pattern("old", size)))
    path = image
    if through == "export":
        lab.atsfs("export", image, "--file", path := lab.hosts[0].directory / image.name)
    for turn in range(8):
        tear_next_write(lab, image, offset // PAGE * PAGE, PAGE)
        model[offset:offset + length] = data = pattern(turn, length)
        with opened(path, os.O_RDWR) as file:
            os.pread(file, PAGE, 0)  # the next request may go to a worker
            os.pwrite(file, data, offset)
            os.fsync(file)
        lab.san.clear()
        assert image.read_bytes() == model


@pytest.mark.parametrize("how", ["punch", "zero", "truncate"])
def test_torn_zeroing_spoils_nothing_beside_it(lab, image, how):
    image.write_bytes(model := bytearray(pattern("old", 2 * PAGE)))
    tear_next_write(lab, image, 0, PAGE)
    with opened(image) as file:
        if how == "truncate":
            os.ftruncate(file, 3000)
            del model[3000:]
        else:
            fallocate(file, KEEP_SIZE | (PUNCH_HOLE if how == "punch" else ZERO_RANGE), 700, 2000)
            model[700:2700] = bytes(2000)
        os.fsync(file)
    assert image.read_bytes() == model


def test_an_aligned_write_that_the_kernel_cuts_within_a_page_is_whole(lab, image):
    """It cuts after 256 pages of the buffer, which here is 512 bytes short of a MiB."""
    image.write_bytes(bytes(2 * MiB))
    buffer = memoryview(mmap.mmap(-1, 3 * MiB))[512:][:2 * MiB]
    for turn in range(3):
        buffer[:] = pattern(turn, 2 * MiB)
        tear_next_write(lab, image, MiB - 512, 512)
        with opened(image, os.O_RDWR | os.O_DIRECT) as file:
            assert os.pwrite(file, buffer, 0) == 2 * MiB
            os.fsync(file)
        lab.san.clear()
        assert image.read_bytes() == buffer


def test_a_torn_update_of_a_qcow2_table_loses_no_other_entry(lab, image):
    places = [place * GiB for place in (1, 40, 80, 120, 200)]
    run("qemu-img", "create", "-f", "qcow2", image, "256G")
    run("qemu-io", *(f"-cwrite -P 65 {place} 4k" for place in places), image)
    with opened(image) as file:
        table = int.from_bytes(os.pread(file, 8, 40), "big")
    tear_next_write(lab, image, table, PAGE)
    run("qemu-io", "-cwrite -P 66 2G 4k", image)
    run("qemu-io", *(f"-cread -P 65 {place} 4k" for place in places), image)


def test_qemu_without_a_cache_is_not_led_to_widen_a_write(lab, image):
    """Its neighbours would then be part of the write, and a tear could spoil them."""
    image.write_bytes(pattern("old", 2 * PAGE))
    begun = max(event["seq"] for event in lab.san.audit())
    run("qemu-io", "-f", "raw", "-t", "none", "-cwrite 512 512", image)
    root = lab.json("inspect", lab.url, "root", f"/{image.name}")["records"][0]
    page = [root["fields"]["entries"]["0"] * MiB // 512, PAGE // 512]
    widened = [event for event in lab.san.audit() if event["seq"] > begun
               and event.get("op") == "write" and event["ranges"] == [page]]
    assert not widened, "a write of one sector reached the array as a plain write of eight"
