"""A host that would ignore a drain is not said to be drained."""

import pytest

from older_programs import built_from


@pytest.mark.timeout(2400)  # it may have to build that release
def test_a_host_of_the_first_release_cannot_be_drained(make_lab):
    lab = make_lab(hosts=1, bin_directory=built_from("c9a541fd"))
    lab.bin_directory = None
    old, new = lab.hosts[0], lab.add_host()
    refused = lab.atsfs("host", "drain", new.mount, old.name, check=False)
    assert refused.returncode == 1 and "would ignore that" in refused.stderr
    assert "drained" not in lab.atsfs("hosts", new.mount).stdout
    lab.atsfs("host", "drain", new.mount, new.name)
