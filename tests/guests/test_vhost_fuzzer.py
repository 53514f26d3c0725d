"""A short run of the hostile front end. For a long one: build-asan/fuzz/vhost_fuzz DIRECTORY"""

import pytest
from fuzzing import fuzz


@pytest.mark.compute
def test_vhost_fuzzer_finds_nothing(tmp_path):
    fuzz("vhost_fuzz", 40_000, tmp_path, "-timeout=60")
