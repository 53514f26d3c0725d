"""The hook finds a save as a later libvirt than ours leaves it. This process plays libvirtd.

A sparse save has the format 6, and the same version and room as any other. libvirt opens it anew for
QEMU, and reads nothing through that descriptor. See journal/bugs/restore-with-a-later-xml.md.
"""

import json
import os
import struct
import subprocess
import sys
import uuid

import pytest

from processes import ROOT

RAW, SPARSE = 0, 6
FIND = """import sys, json
from atsfs_hook.saves import find_save
save = find_save(sys.argv[1])
print(json.dumps([save.mark and save.mark.tickets, bool(save.doubt)]))"""


def write_save(path, domain, ticket, kind, cookie=b"", grown_by=0, more=""):
    xml = (f"<domain><uuid>{domain}</uuid><metadata><hosts xmlns='urn:atsfs:libvirt:hosts' "
           f"tickets='{json.dumps({'vda': ticket})}' {more}/></metadata></domain>\n").encode() + b"\0"
    length = len(xml) + len(cookie) + 64 * 1024 - grown_by
    header = struct.pack("=16s5I56x", b"LibvirtQemudSave", 2, length, 1, kind, len(xml) if cookie else 0)
    path.write_bytes(header + (xml + cookie).ljust(length, b"\0") + b"QEVM")
    return path


def find(domain):
    return json.loads(subprocess.check_output([sys.executable, "-Bc", FIND, domain], cwd=ROOT / "packaging/libvirt"))


@pytest.mark.parametrize("cookie", [b"", b"<cookie><slirpHelper/></cookie>\n\0"], ids=["plain", "cookie"])
@pytest.mark.parametrize("grown_by", [0, 7])
def test_a_sparse_save_is_found_and_judged(tmp_path, cookie, grown_by):
    domain = str(uuid.uuid4())
    with write_save(tmp_path / "save", domain, "ours", SPARSE, cookie, grown_by).open("rb"):
        assert find(domain) == [{"vda": "ours"}, grown_by > 0]


def test_only_an_earlier_versions_mark_counts_without_a_stamp(tmp_path):
    domain = str(uuid.uuid4())
    with write_save(tmp_path / "save", domain, "ours", RAW, more="stamped='yes'").open("rb"):
        assert find(domain) == [{"vda": "ours"}, True]


def test_a_sparse_save_does_not_get_the_tickets_of_another_that_is_open(tmp_path):
    domain = str(uuid.uuid4())
    with (write_save(tmp_path / "old", domain, "old", SPARSE).open("rb"),
          write_save(tmp_path / "new", domain, "new", RAW).open("rb", buffering=0) as other):
        os.lseek(other.fileno(), 92, os.SEEK_SET)
        assert find(domain) == [None, False]
