"""The hook is given libvirt's record itself, since only libvirt 10.10 can keep a TPM's state in a file."""

import os
from xml.etree import ElementTree

from test_hostile_tenants import load_hook

from cast import fence


def test_the_hook_resumes_a_domains_tpm_with_it(cast, monkeypatch):
    lab = cast.lab()
    host = lab.hosts[0]
    monkeypatch.setenv("PATH", f"{os.path.dirname(host.program)}:{os.environ['PATH']}")
    save = "os.pwrite(f, bytes(4096), 0); os.fsync(f)"
    guest, tpm = (cast.holder(host.mount / name).do(save) for name in ("image", "state"))
    fence(lab, host)
    status = ElementTree.fromstring(f"""
        <domstatus pid='{guest.process.pid}' state='running'><domain><devices>
          <disk><source file='{host.mount}/image'/><target dev='vda'/></disk>
          <tpm><backend type='emulator'><source type='file' path='{host.mount}/state'/></backend></tpm>
        </devices></domain></domstatus>""")
    assert list(load_hook(monkeypatch, "resumer").resume_suspended({"web": status}, set())) == ["web"]
    tpm.do(save)
