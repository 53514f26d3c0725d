"""Open bugs of `atsfs receive`."""

import itertools

from backups import names, send
from known_issues import expect, known_issue
from mounted import MiB
from receivers import Receiver, content, two_nights


@known_issue("W160: the size and the table are two writes")
def test_a_host_that_dies_as_a_receive_grows_an_image_leaves_no_zeros(make_lab):
    lab = make_lab(hosts=1, size="16G")
    (host,) = lab.hosts
    for writes in itertools.count():
        image, copy = host.mount / f"image{writes}", host.mount / f"copy{writes}"
        old, new = two_nights(image, copy, MiB + 17, 2 * MiB)
        with Receiver(copy, send(f"{image}@new", "old")) as receiver:
            is_cut = receiver.go_on_for(lab, host, writes)
            host.kill()
        receiver.outcome()
        lab.san.clear()
        host.start()
        expected = new if "new" in names(copy) else old
        assert content(copy) in (expected, expected.ljust(len(new), b"\0"))
        expect(content(copy) == expected, "the image has its old content and the new size")
        if not is_cut:
            break
