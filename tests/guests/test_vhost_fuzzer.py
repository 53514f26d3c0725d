"""A short run of the hostile front end. For a long one: build-asan/fuzz/vhost_fuzz DIRECTORY"""

import subprocess

import pytest
from processes import ROOT


@pytest.mark.compute
def test_vhost_fuzzer_finds_nothing(tmp_path):
    subprocess.run([ROOT / "build-asan/fuzz/vhost_fuzz", "-seed=1", "-runs=40000", "-timeout=60",
                    "-verbosity=0"], cwd=tmp_path, check=True)
