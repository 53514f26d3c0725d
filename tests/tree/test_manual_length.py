"""Each page of the manual stays within its budget of words, counted as `wc -w` does.

A budget has about 5% of room. Before you raise one, look for something that a reader does not need.
"""

import pytest

from processes import ROOT

BUDGETS = {
    "CHANGELOG.md": 1470,
    "CONTRIBUTING.md": 560,
    "README.md": 1100,
    "SECURITY.md": 280,
    "docs/architecture.md": 3400,
    "docs/array-freedoms.md": 2100,
    "docs/backups.md": 1200,
    "docs/burn-in.md": 530,
    "docs/clouds.md": 260,
    "docs/encryption.md": 280,
    "docs/filesystem.md": 910,
    "docs/format.md": 6610,
    "docs/from-vmware.md": 240,
    "docs/guests.md": 2260,
    "docs/guide.md": 2750,
    "docs/known-issues.md": 4130,
    "docs/moving.md": 520,
    "docs/operations.md": 1020,
    "docs/own-storage.md": 650,
    "docs/performance.md": 1700,
    "docs/proxmox.md": 610,
    "docs/reference.md": 3360,
    "docs/repair.md": 1450,
    "docs/restore-a-file.md": 240,
    "docs/runbook.md": 620,
    "docs/san.md": 1210,
    "docs/second-site.md": 270,
    "docs/snapshots.md": 650,
    "docs/storage.md": 3280,
    "docs/takeover.md": 930,
    "docs/tenants.md": 650,
    "docs/testing.md": 1260,
}
WHOLE_MANUAL = 45_000


def test_every_page_has_a_budget():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]
    assert {str(page.relative_to(ROOT)) for page in pages} == BUDGETS.keys()


@pytest.mark.parametrize("page", sorted(BUDGETS))
def test_a_page_is_within_its_budget(page):
    words = len((ROOT / page).read_text().split())
    assert words <= BUDGETS[page]


def test_the_whole_manual_is_within_its_budget():
    assert sum(len((ROOT / page).read_text().split()) for page in BUDGETS) <= WHOLE_MANUAL
