"""A host that cannot read whether it is drained does not say that it is not."""

import json

from cast import create


def test_a_host_that_cannot_read_its_mark_does_not_pass_for_undrained(cast):
    lab = cast.lab()
    host, peer = lab.hosts
    image = create(host.mount / "disk")
    lab.atsfs("host", "drain", peer.mount, host.name)
    for record in lab.json("inspect", lab.url, "xattrs", "/")["records"]:
        lab.san.fault("medium-error", op="read", sectors=f"{record['sector']}+1")
    answer = json.loads(lab.atsfs("can-migrate", image, "--from-any", "--json", check=False).stdout)
    lab.san.clear()
    assert answer["is_drained"] is None
