"""Tests of bugs that are still open. tests/known/issues.tsv names each of them.

Such a test asks for the right behaviour with `expect`. That alone is its expected failure: any
other assertion or exception fails the test as usual.
"""

import pytest


class StillOpen(AssertionError):
    pass


def expect(is_right, what_went_wrong):
    if not is_right:
        raise StillOpen(what_went_wrong)


def known_issue(reason):
    """Not strict, since a race can be missed. Whoever mends the bug takes the mark off."""
    return pytest.mark.xfail(reason=reason, raises=StillOpen, strict=False)
