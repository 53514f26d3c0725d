import sys
from pathlib import Path

import pytest

sys.path += [str(Path(__file__).resolve().parents[1] / name) for name in ("filesystem", "guests", "storage")]

from cast import Cast


@pytest.fixture
def cast(make_lab, tmp_path_factory, request):
    shared = tmp_path_factory.getbasetemp()
    with Cast(make_lab, shared.parent if hasattr(request.config, "workerinput") else shared) as cast:
        yield cast
