"""The quirks of the array that a run meets. docs/array-freedoms.md says why each is allowed."""

import random

# Options of atsfs-san serve: (how often, the values to choose from).
QUIRKS = {
    "advisory_unmap": (1 / 2, [True]),
    "strict_unmap": (1 / 2, [True]),
    "no_unmap_zeroes": (1 / 4, [True]),
    "write_same": (1 / 4, ["no-unmap-bit", "no-unmap-bit", "none"]),
    "write_same_limit": (1 / 4, ["3M", str(65535 * 512)]),
    "transfer_limit": (1 / 4, ["128K", str(513 * 512)]),
    "terse": (1 / 8, [True]),
    "varied_manner": (1 / 2, [True]),
    "long_pages": (1 / 4, [True]),
    "descriptor_sense": (1 / 3, [True]),
    "loose_compare_and_write": (1 / 2, [True]),
    "no_login_attention": (1 / 2, [True]),
    "no_fua": (1 / 8, [True]),
    "lio_preemption": (1 / 4, [True]),
    "silent_aborts": (1 / 3, [True]),
    "login_wait": (1 / 2, ["commands", "medium"]),
    "old_session_lingers": (1, ["20ms", "200ms"]),
    "key_handover": (1 / 2, ["35ms"]),
    "vague_resets": (1 / 3, [True]),
    "one_notice": (1 / 3, [True]),
    "eager_conflicts": (1 / 3, [True]),
    "repeated_keys": (1 / 4, [True]),
    "shifting_designators": (1 / 2, [True]),
    "alua": (1 / 2, ["announced", "quiet"]),
}


def draw(settings):
    """Each quirk has dice of its own, so that a new one changes none of the others."""
    chosen = {}
    for name, (share, values) in QUIRKS.items():
        dice = random.Random(f"{name} {settings.seed}")
        if dice.random() < {"none": 0, "random": share, "all": 1}[settings.array_profile]:
            chosen[name] = dice.choice(values)
    return chosen
