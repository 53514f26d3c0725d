"""The table and the plots. Figures are {"scenario front_end latency": {subject: {figure: [one for
each round]}}}."""

import math
from itertools import repeat
from statistics import median

from targets import TARGETS

COLUMNS = ["atsfs", "previous", "baseline", "direct", "thick", "qcow2", "overlay"]
HEADINGS = ["Work", "Setting", "atsfs", "Ratio", "Target", "Verdict", *COLUMNS[1:]]
COLOURS = {
    "direct": "#999999",
    "thick": "#0072b2",
    "qcow2": "#e69f00",
    "overlay": "#d55e00",
    "baseline": "#8fd3bd",
    "previous": "#4db896",
    "atsfs": "#009e73",
}
# A round beyond one of these is pointed out, and counts like any other.
DISTURBED = {"stolen_percent": 0.5, "array_late_percent": 0.5}
PERCENTILES = {"p50_ms": "median, ms", "p99_ms": "p99, ms", "p999_ms": "p99.9, ms"}
PLOTS = {  # by scenario: each panel's figure and title
    "storm": PERCENTILES,
    "storm-snapshots": PERCENTILES,
    "storm-clones": PERCENTILES,
    "one-image": {
        name: f"{name.replace('_', ' ')}/s" for name in ("reads", "overwrites", "first_writes")
    },
    "growth": {f"rate_{hosts}": f"first writes/s, hosts: {hosts}" for hosts in (1, 16, 48)},
    "host": {
        "reads_16": "reads/s, 16 guests",
        "overwrites_16": "overwrites/s",
        "first_writes_16": "first writes/s",
    },
    "time-spent": {"storm_p50_ms": "median, ms", "storm_p99_ms": "p99, ms", "job_last_s": "the job, s"},
    "floods": {"small_p99_ms": "p99 beside small requests, ms", "large_p99_ms": "beside large ones"},
    "deletion": {"moved_per_changed_byte": "bytes moved", "space_per_changed_byte": "bytes kept"},
    "fleet": PERCENTILES,
    "fleet-trim": {"calm_p99_ms": "p99 before, ms", "p99_ms": "p99 meanwhile", "freed_mib_per_s": "MiB freed/s"},
    "many-deaths": {"writable_s": "all writable, s", "longest_s": "longest request, s", "resets": "resets"},
    "bad-week": {"many-deaths_writable_s": "writable after 32 deaths, s", "power-cut_writable_s": "after a power cut"},
    "harder-target": {"calm_p99_ms": "calm p99, ms", "night_p99_ms": "with floods and a night", "writable_s": "all writable, s"},
    "neighbours": {
        "alone_p99_ms": "p99 alone, ms",
        "flood_p99_ms": "beside small writes",
        "large_p99_ms": "beside large writes",
    },
}


def settings_of(figures, scenario):
    for title, by_subject in figures.items():
        name, setting = title.split(" ", 1)
        if name == scenario:
            yield setting, by_subject


def number(value):
    return f"{value:,.0f}" if 1000 <= value < math.inf else f"{value:.3g}"


def median_and_worst(target, values):
    return median(values), (min if target.more_is_better else max)(values)


def cell(target, values):
    return "{} ({})".format(*map(number, median_and_worst(target, values))) if values else ""


def ratios(target, by_subject):
    """To another subject in the same round, or to the median of another figure of ours, so that a
    round in which that figure was disturbed neither excuses nor condemns."""
    ours = by_subject["atsfs"]
    if callable(target.against):
        others = target.against(by_subject, target.figure)
    elif target.against in ours:
        others = repeat(median(ours[target.against]))
    else:
        others = by_subject.get(target.against, {}).get(target.figure, [])
    return [value / other for value, other in zip(ours[target.figure], others)]


def judgement(target, values):
    if target.bound is None:
        return ["", ""]
    typical, worst = map(target.is_met_by, median_and_worst(target, values))
    verdict = "met" if worst else "met at the median" if typical else "MISSED"
    return [f"{'>=' if target.more_is_better else '<='} {target.bound}", verdict]


def judged_values(target, setting, by_subject):
    """What the target's bound is on, if it applies here and was measured."""
    ours = by_subject.get("atsfs", {}).get(target.figure)
    if not ours or target.only_with not in setting:
        return []
    return ratios(target, by_subject) if target.against else ours


def row(target, setting, by_subject):
    values = {name: by_subject.get(name, {}).get(target.figure) for name in COLUMNS}
    if not (judged := judged_values(target, setting, by_subject)):
        return None
    ratio = f"{cell(target, judged)} of {target.against_name}" if target.against else ""
    cells = [cell(target, values[name]) for name in COLUMNS]
    return [target.title, setting, cells[0], ratio, *judgement(target, judged), *cells[1:]]


def table(figures):
    rows = [
        row(target, *setting)
        for target in TARGETS
        for setting in settings_of(figures, target.scenario)
    ]
    rows = [HEADINGS, *filter(None, rows)]
    widths = [max(map(len, column)) for column in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    lines = ["| " + " | ".join(map(str.ljust, cells, widths)) + " |" for cells in rows]
    return "\n".join(
        [
            *lines,
            "",
            "Each cell is the median of all rounds (and the worst).",
            *flaws(figures),
            *disturbances(figures),
        ]
    )


def brief_table(figures):
    """The median of every figure, and our ratios. A missed target has an exclamation mark."""
    lines = []
    for title, by_subject in figures.items():
        names = [name for name in COLUMNS if name in by_subject]
        measured = dict.fromkeys(figure for name in names for figure in by_subject[name])
        rows = [[title, *names]]
        for figure in measured:
            if figure.endswith(("missed", "wrong_answers", "workers")):
                continue
            values = [by_subject[name].get(figure) for name in names]
            rows.append([figure, *(brief_number(median(each)) if each else "" for each in values)])
        widths = [max(map(len, column)) for column in zip(*rows)]
        for cells in rows if names else []:
            verdicts = brief_verdicts(title, cells[0], by_subject)
            lines.append(" ".join([*map(str.ljust, cells, widths), *verdicts]).rstrip())
    return "\n".join([*lines, *flaws(figures)])


def brief_number(value):
    return f"{value / 1000:.3g}k" if 10_000 <= value < 999_500 else number(value)


def brief_verdicts(title, figure, by_subject):
    scenario, setting = title.split(" ", 1)
    for target in TARGETS:
        if (target.scenario, target.figure) != (scenario, figure):
            continue
        if judged := judged_values(target, setting, by_subject):
            missed = target.bound is not None and not target.is_met_by(median(judged))
            ratio = f"{median(judged):.2f}x{target.against_name}" if target.against else ""
            yield ratio + "!" * missed


def flaws(figures):
    for title, by_subject in figures.items():
        for subject, values in by_subject.items():
            if "missed" in values:
                yield f"{title}: {subject} missed {number(sum(values['missed']))} requests."
            if "wrong_answers" in values:
                yield f"{title}: {subject} gave WRONG ANSWERS."


def disturbances(figures):
    for title, by_subject in figures.items():
        for subject, values in by_subject.items():
            for name, bound in DISTURBED.items():
                rounds = enumerate(values.get(name, []), start=1)
                if listed := [f"{index} ({value})" for index, value in rounds if value > bound]:
                    yield f"{title}: {subject}: {name} is over {bound} in round {', '.join(listed)}."


def plot(figures, directory):
    import matplotlib.figure  # slow to import, and only needed at the end

    for name, panels in PLOTS.items():
        if not any(settings_of(figures, name)):
            continue
        drawing = matplotlib.figure.Figure(figsize=(12, 3.6), layout="constrained")
        for axes, (figure, title) in zip(drawing.subplots(1, len(panels)), panels.items()):
            draw_panel(axes, dict(settings_of(figures, name)), figure)
            axes.set_title(f"{name}: {title}")
        bars = {bar.get_label(): bar for bar in drawing.axes[0].containers}
        drawing.legend(bars.values(), bars.keys(), loc="upper left", bbox_to_anchor=(1, 0.95))
        drawing.savefig(directory / f"{name}.png", dpi=80, bbox_inches="tight")


def draw_panel(axes, settings, figure):
    """A dot for each round, and a bar up to their median."""
    subjects = [
        name for name in COLOURS if any(name in by_subject for by_subject in settings.values())
    ]
    width = 0.8 / len(subjects)
    for place, subject in enumerate(subjects):
        for index, by_subject in enumerate(settings.values()):
            if values := list(filter(math.isfinite, by_subject.get(subject, {}).get(figure, []))):
                x = index - 0.4 + width * (place + 0.5)
                axes.bar(
                    x,
                    median(values),
                    width,
                    color=COLOURS[subject],
                    label=subject,
                )
                axes.plot([x] * len(values), values, "k.", markersize=3)
    axes.set_xticks(range(len(settings)), [setting.replace(" ", "\n") for setting in settings])
