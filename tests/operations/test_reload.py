"""`atsfs restart --config`, which is the unit's reload, after the settings have been changed."""

import contextlib
import os
import subprocess
from pathlib import Path

from processes import wait_until


def is_running_with(config):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(config) in (process / "cmdline").read_bytes():
                return True
    return False


def unmount(mount, config):
    """A daemon whose SAN ends first would stay, and wait for it."""
    subprocess.run(["umount", "--lazy", mount])
    wait_until(lambda: not is_running_with(config), "the daemon to end", 60)


@contextlib.contextmanager
def reloading(lab, further=None):
    """The mountpoint of a daemon, and a function that reloads it with changed settings."""
    mount, config = lab.directory / "mnt", lab.directory / "vms.toml"
    mount.mkdir()
    settings = {"url": lab.url, "mountpoint": mount, "host": "h0", "metrics": "off",
                "run-directory": lab.directory / "run", **(further or {})}

    def write(changes):
        config.write_text("".join(f'{key} = "{value}"\n' for key, value in (settings | changes).items() if value))

    def reload(changes, *options):
        write(changes)
        return lab.atsfs("restart", "--config", config, *options, check=False)

    write({})
    lab.atsfs("mount", "--config", config, "--background")
    try:
        yield mount, reload
    finally:
        write({})
        unmount(mount, config)


def test_a_reload_refuses_settings_with_which_no_daemon_starts(make_lab):
    with reloading(make_lab(hosts=0, size="1G")) as (mount, reload):
        for changes, reason in [
            ({"waiting-memory": "128M"}, "at least 256M"),
            ({"metrics": "9402"}, "an address like"),
            ({"url": "iscsi://san"}, "could not start"),
            ({"url": None}, "no url"),
            ({"chap-secret-file": "/nonexistent"}, "cannot read /nonexistent"),
        ]:
            result = reload(changes)
            assert result.returncode == 1 and reason in result.stderr
        assert reload({"waiting-memory": "512M"}).returncode == 0
        assert os.listdir(mount) == []


def test_a_reload_refuses_another_run_directory(make_lab):
    lab = make_lab(hosts=0, size="1G")
    with reloading(lab) as (mount, reload):
        for directory in (lab.directory / "other", None):
            result = reload({"run-directory": directory}, "--check")
            assert result.returncode == 1 and "run directory" in result.stderr
        assert reload({"run-directory": f"{lab.directory}/./run/"}).returncode == 0
        assert os.listdir(mount) == []


def test_a_reload_refuses_a_url_that_leads_nowhere(make_lab):
    lab, other = make_lab(hosts=0, size="1G"), make_lab(hosts=0, size="1G")
    typo = lab.url.replace("iqn.", "iqn.typo")
    with reloading(lab) as (mount, reload):
        for url in (other.url, f"{lab.url},{other.url}", f"{lab.url},{typo}", typo):
            for result in (reload({"url": url}), lab.atsfs("restart", mount, check=False)):
                assert result.returncode == 1 and "--force" in result.stderr
        assert reload({"url": typo}, "--check", "--force").returncode == 0
        assert reload({"url": lab.url.replace("127.0.0.1", "someone@127.0.0.1")}).returncode == 0
        assert os.listdir(mount) == []


def test_a_reload_refuses_a_secret_that_has_become_wrong(make_lab, tmp_path):
    lab, secret = make_lab(hosts=0, size="1G"), tmp_path / "secret"
    lab.san.options.append("--chap=host:first-secret")
    lab.san.restart()
    lab.url = lab.url.replace("//", "//host@")
    secret.write_text("first-secret")
    with reloading(lab, {"chap-secret-file": secret}) as (mount, reload):
        secret.write_text("other-secret")
        assert "authentication failed" in reload({}).stderr
        lab.san.options[-1] = "--chap=host:other-secret"
        lab.san.restart()
        assert reload({}).returncode == 0 and os.listdir(mount) == []


def test_a_reload_with_the_same_login_does_not_need_the_array(make_lab):
    lab = make_lab(hosts=0, size="1G")
    with reloading(lab) as (_, reload):
        outage = lab.san.fault("cut-off")
        result = reload({"waiting-memory": "512M"}, "--check")
        lab.san.clear(outage)
        assert result.returncode == 0, result.stderr


def test_a_reload_takes_settings_whose_url_was_given_on_the_command_line(make_lab):
    lab = make_lab(hosts=0, size="1G")
    mount, config = lab.directory / "mnt", lab.directory / "vms.toml"
    mount.mkdir()
    config.write_text(f'mountpoint = "{mount}"\nhost = "h0"\nmetrics = "off"\nrun-directory = "{lab.directory}/run"\n')
    lab.atsfs("mount", "--config", config, "--background", lab.url)
    try:
        lab.atsfs("restart", "--config", config)
    finally:
        unmount(mount, config)


def test_no_file_of_settings_can_restore_the_reservation_at_every_start(make_lab):
    with reloading(make_lab(hosts=0, size="1G")) as (_, reload):
        assert "on the command line, for one mount" in reload({"restore-reservation": "true"}, "--check").stderr
