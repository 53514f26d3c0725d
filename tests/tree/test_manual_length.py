"""Each page of the manual stays within its budget of words, counted as `wc -w` does.

A budget has about 5% of room. Before you raise one, look for something that a reader does not need.
"""

import pytest

from processes import ROOT

BUDGETS = {
    "CHANGELOG.md": 3500,
    "CONTRIBUTING.md": 660,
    "README.md": 1140,
    "SECURITY.md": 300,
    "docs/architecture.md": 3750,
    "docs/array-freedoms.md": 3100,
    "docs/burn-in.md": 680,
    "docs/backups.md": 2050,
    "docs/filesystem.md": 1370,
    "docs/format.md": 7650,
    "docs/guests.md": 2680,
    "docs/guide.md": 3120,
    "docs/known-issues.md": 5570,
    "docs/moving.md": 620,
    "docs/operations.md": 1150,
    "docs/own-storage.md": 750,
    "docs/performance.md": 1630,
    "docs/proxmox.md": 670,
    "docs/reference.md": 3450,
    "docs/repair.md": 1540,
    "docs/runbook.md": 540,
    "docs/san.md": 1850,
    "docs/snapshots.md": 850,
    "docs/storage.md": 3470,
    "docs/takeover.md": 970,
    "docs/testing.md": 1380,
    "docs/tenants.md": 760,
}


def test_every_page_has_a_budget():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]
    assert {str(page.relative_to(ROOT)) for page in pages} == BUDGETS.keys()


@pytest.mark.parametrize("page", sorted(BUDGETS))
def test_a_page_is_within_its_budget(page):
    words = len((ROOT / page).read_text().split())
    assert words <= BUDGETS[page]
