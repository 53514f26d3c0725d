import contextlib
import shutil

import pytest

from san import San


@pytest.fixture
def make_san(tmp_path):
    """Starts a SAN with the options given. It is stopped and its LUN removed afterwards."""
    with contextlib.ExitStack() as cleanup:
        def make(directory=tmp_path / "san", **options):
            cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
            return cleanup.enter_context(San(directory, **options))

        yield make
