"""Ordinary ways to write a volume's settings work, and a slip is refused."""

import pytest
from mounted import run
from processes import ROOT, program
from test_reload import unmount


@pytest.mark.parametrize("form", ['["{}", "{}"]', '"{}, {}"'])
def test_urls_may_be_a_list_or_have_spaces(make_lab, form):
    lab = make_lab(hosts=0, size="1G", san_options={"portals": 2})
    mount, config = lab.directory / "mnt", lab.directory / "vms.toml"
    mount.mkdir()
    config.write_text(f'url = {form.format(*lab.url.split(","))}\nmountpoint = "{mount}"\nhost = "h0"\n'
                      f'metrics = "off"\nrun-directory = "{lab.directory}/run"\n')
    lab.atsfs("mount", "--config", config, "--background")
    try:
        assert len(lab.json("status", mount)["daemon"]["paths"]) == 2
        lab.atsfs("restart", "--config", config, "--check")
    finally:
        unmount(mount, config)


@pytest.mark.parametrize("text, complaint", [
    ('url = "{url}"\nhost = ""', "name is empty"), ("url = []", "list of URLs"),
    ('url = ["{url}", 2]', "list of URLs")])
def test_a_slip_is_refused(make_lab, text, complaint):
    lab = make_lab(hosts=0, size="1G")
    config = lab.directory / "vms.toml"
    (lab.directory / "mnt").mkdir()
    config.write_text(f'mountpoint = "{lab.directory}/mnt"\nmetrics = "off"\n' + text.format(url=lab.url))
    assert complaint in run(program("atsfs"), "mount", "--config", config, check=False).stderr


@pytest.mark.parametrize("option", ["restore-reservation", "no-old-writes=true"])
def test_fstab_cannot_vouch_at_every_boot(make_lab, option):
    lab = make_lab(hosts=0, size="1G")
    done = run(ROOT / "packaging/mount.atsfs", lab.url, lab.directory / "mnt", "-o", f"_netdev,{option}", check=False)
    assert done.returncode == 1 and "is for one mount" in done.stderr
