"""Writes the manual pages from the program's own help.

usage: make_manuals.py PROGRAM MAN_DIRECTORY
"""

import gzip
import re
import subprocess
import sys
from pathlib import Path

HEADINGS = {"Positionals": "ARGUMENTS", "Subcommands": "COMMANDS"}
HELP_COLUMN = 30  # where CLI11 starts a description
GUIDES = "The guides are in /usr/share/doc/atsfs. Start with guide.md."


def escape(text):
    return "\\&" + text.replace("\\", "\\e").replace("-", "\\-").replace("`", "")


def entry(line):
    """A term that is too long for its column has its description on the next line."""
    fits = line[HELP_COLUMN - 1 : HELP_COLUMN] == " " and line[HELP_COLUMN : HELP_COLUMN + 1] != " "
    term, description = (line[:HELP_COLUMN], line[HELP_COLUMN:]) if fits else (line, "")
    tag = [".TP", f".B {escape(term.strip())}"] if term.strip() else [".br"]
    return tag + ([escape(description)] if description else [])


def to_manual(name, help_text, version, related):
    summary, usage, *lines = help_text.splitlines()
    page = [f'.TH {name.upper()} 8 "" "{version}"', ".SH NAME", escape(f"{name} - {summary}")]
    page += [".SH SYNOPSIS", escape(usage.removeprefix("Usage: "))]
    heading = ""
    for line in filter(str.strip, lines):
        if re.fullmatch(r"[A-Z][\w ]*:", line):
            heading = HEADINGS.get(line[:-1], line[:-1].upper())
            page.append(f".SH {heading}")
        elif heading.endswith(("ARGUMENTS", "OPTIONS", "COMMANDS")) and line.startswith("  "):
            page += entry(line)
        else:
            page += [".PP", escape(line.strip())]
    page += [".SH SEE ALSO", escape(", ".join(f"{other}(8)" for other in related)), ".PP", GUIDES]
    return "\n".join(page) + "\n"


def main(program, man_directory):
    def ask(*arguments):
        return subprocess.check_output([program, *arguments], text=True)

    def add_pages_below(*words: str) -> list[str]:
        listed = "".join(re.findall(r"^[A-Z].*commands:\n((?:  .*\n)+)", ask(*words, "--help"), re.MULTILINE))
        parent, names = "-".join(["atsfs", *words]), []
        for command in re.findall(r"^  ([a-z][\w-]*) ", listed, re.MULTILINE):
            name = f"{parent}-{command}"
            related = [parent, *add_pages_below(*words, command)]
            pages[name] = to_manual(name, ask(*words, command, "--help"), version, related)
            names.append(name)
        return names

    version, overview = ask("--version").strip(), ask("--help")
    pages = {}
    add_pages_below()
    pages["atsfs"] = to_manual("atsfs", overview, version, [*pages, "mount.atsfs"])
    pages["mount.atsfs"] = Path(__file__).with_name("mount.atsfs.8").read_text()

    section = Path(man_directory) / "man8"
    section.mkdir(parents=True, exist_ok=True)
    for name, page in pages.items():
        (section / f"{name}.8.gz").write_bytes(gzip.compress(page.encode(), mtime=0))


if __name__ == "__main__":
    main(*sys.argv[1:])
