"""One bad page, with a template's inode, must not close the sound clones of that template."""

import json
import os

import pytest
from mounted import MiB


@pytest.mark.parametrize("lost", ["template", "bystander"])  # the second is the control
def test_a_clone_is_read_although_its_templates_inode_is_lost(cast, lost):
    lab = cast.lab()
    root = lab.hosts[0].mount
    data = os.urandom(4 * MiB)

    def page_of(name):
        return json.loads(lab.atsfs("inspect", root, "lease", f"/{name}", "--json").stdout)["records"][0]["sector"] & ~7

    (root / "template").write_bytes(data)
    lab.atsfs("snapshot", "create", f"{root}/template@ready")
    for n in range(9):
        lab.atsfs("clone", f"{root}/template@ready", root / f"clone{n}")
    for n in range(9):
        (root / f"bystander{n}").write_bytes(b"x")
    clone = next(f"clone{n}" for n in range(9) if page_of(f"clone{n}") != page_of("template"))
    others = {page_of(f"bystander{n}") for n in range(9)} - {page_of(clone), page_of("template")}
    page = page_of("template") if lost == "template" else min(others)
    for host in lab.hosts:  # so that none has seen the inode
        host.stop()
    for host in lab.hosts:
        host.start()
    lab.san.fault("bad-sector", sectors=f"{page}+8")
    assert (lab.hosts[1].mount / clone).read_bytes() == data
