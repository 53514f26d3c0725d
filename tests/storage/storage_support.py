"""What the storage tests share."""

import json
import subprocess

from processes import program


def atsfs(*arguments):
    return subprocess.run([program("atsfs"), *map(str, arguments)], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=600)


def succeed(*arguments):
    result = atsfs(*arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def qualify(url, *options):
    """The exit code, and the details of the checks that failed."""
    result = atsfs("qualify", url, "--json", *options)
    assert result.stdout, result.stderr
    checks = json.loads(result.stdout)["checks"].items()
    return result.returncode, {name: check["detail"] for name, check in checks
                               if check["verdict"] == "failed"}
