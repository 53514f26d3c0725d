"""A week of writes to a clone. The pages follow from its number, so any process can check them."""

import random
import struct
from dataclasses import dataclass
from pathlib import Path

from scenarios_snapshot_costs import PAGE, PAGES_PER_MIB, Disk

UNWRITTEN = -1  # in place of a day
GUESTS_BLOCKS = 16  # the first of each disk, which atsfs-load writes and checks


def template_page(page: int) -> bytes:
    return struct.pack("<QQ", page, 1 << 63) * (PAGE // 16)


@dataclass(frozen=True)
class Churn:
    """Each day writes one page in each of `blocks` MiB, out of the disk's half as many again."""

    image: str
    number: int
    blocks: int
    template_blocks: int
    has_blank_template: bool = False

    def pages_of(self, day: int) -> list[int]:
        hot = random.Random(self.number).sample(range(GUESTS_BLOCKS, self.template_blocks), self.blocks * 3 // 2)
        dice = random.Random(f"{self.number} {day}")
        # Half of the writes go to an eighth of a block, so that days also overwrite each other.
        blocks = dice.sample(hot, self.blocks)
        return [block * PAGES_PER_MIB + int(dice.random() ** 3 * PAGES_PER_MIB) for block in blocks]


class Clone(Disk):
    """As a host sees it after so many days. The snapshot `nD` is taken after day D."""

    def __init__(self, churn: Churn, mount: Path, days: int) -> None:
        super().__init__(mount / churn.image)
        self.churn = churn
        for day in range(days):
            self.days.update(dict.fromkeys(churn.pages_of(day), day))

    def content(self, page: int) -> bytes:
        if self.days[page] != UNWRITTEN:
            return struct.pack("<QII", self.churn.number, page, self.days[page]) * (PAGE // 16)
        return bytes(PAGE) if self.churn.has_blank_template else template_page(page)


def write_day(churns: list[Churn], mount: Path, day: int) -> None:
    for churn in churns:
        Clone(churn, mount, 0).write(churn.pages_of(day), day)


def read_week(churns: list[Churn], mount: Path, days: int) -> int:
    """Every page of the week, and in one snapshot those of its day and of the next. Returns how many.

    The disks take turns at which snapshot that is. The oldest has been deleted."""
    count = 0
    for churn in churns:
        day = 1 + churn.number % (days - 1)
        now, then = Clone(churn, mount, days), Clone(churn, mount, day + 1)
        pages = churn.pages_of(day) + churn.pages_of(day + 1)
        then.days = dict.fromkeys(pages, UNWRITTEN) | then.days
        now.read(list(now.days))
        then.read(pages, Path(f"{then.path}@n{day}"))
        count += len(now.days) + len(pages)
    return count
