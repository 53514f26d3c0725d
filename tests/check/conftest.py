import pytest


@pytest.fixture
def make_lab(make_lab):
    """These tests look at damage, and repair it with no host mounted. So no host may mend it first."""
    def make(mount_options=(), **options):
        return make_lab(mount_options=[*mount_options, "--no-mending"], **options)

    return make
