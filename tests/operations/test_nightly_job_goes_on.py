"""What one night leaves in the way does not stop the guide's job for good."""

from backups import names
from test_nightly_job import Operator


def test_an_old_snapshot_that_is_in_use_stops_no_backup(cast, tmp_path):
    operator = Operator(cast.lab(hosts=1).hosts[0].mount, tmp_path)
    old = operator.image.with_name(f"web.raw@{names(operator.image)[-1]}")
    reader = cast.holder(old, "os.O_RDONLY").do("import fcntl; fcntl.lockf(f, fcntl.LOCK_SH, 1, 201)")
    for _ in range(3):
        assert operator.night() != 0  # since it cannot delete that
        assert operator.copy.read_bytes() == operator.image.read_bytes()
    assert len(names(operator.image)) <= 4
    reader.do("os.close(f)")
    operator.has_a_good_night()


def test_a_guest_that_was_left_frozen_is_thawed_by_the_next_night(here, tmp_path):
    operator, frozen = Operator(here, tmp_path), tmp_path / "frozen"
    (operator.tools / "virsh").write_text(f"""#!/bin/sh
[ $1 = domblklist ] && exec cat {operator.tools}/disks
[ $1 = domfsthaw ] && exec rmdir {frozen}
mkdir {frozen}""")
    frozen.mkdir()
    assert operator.night() != 0 and not frozen.exists()
    operator.has_a_good_night()
