"""Draws docs/status.svg: what `atsfs status` and `atsfs top` print for a lab with three guests.

After `./dev demo`, run: PYTHONPATH=tests/guests /usr/bin/python3 tools/status_picture.py
"""

import html
import tempfile

from lab import Lab, scratch_parent
from machines import MOUNT, Fleet
from processes import ROOT, wait_until
from san import San

IMAGES = {"web.raw": "100G", "db.raw": "4T", "mail.raw": "500G"}
LETTER_WIDTH, LINE_HEIGHT, MARGIN = 7.9, 18, 16


def transcript(lab: Lab, fleet: Fleet) -> list[str]:
    for number, (image, size) in enumerate(IMAGES.items(), 1):
        host = lab.add_host(f"host{number}")
        fleet.create_image(MOUNT, image, size)
        fleet.boot(host, MOUNT, image).start_load()
    mount = str(lab.hosts[0].mount)

    def output(command: str, *options: str) -> str:
        prompt = " ".join(["$ atsfs", command, mount, *options])
        return f"{prompt}\n{lab.atsfs(command, mount, *options).stdout}".replace(mount, "/srv/vms")

    top = ["top", "--all", "--count", "1"]
    wait_until(lambda: all(image in output(*top) for image in IMAGES), "every host to report its image")
    return f"{output('status')}\n{output(*top)}".rstrip().splitlines()


def to_svg(lines: list[str]) -> str:
    width = round(max(map(len, lines)) * LETTER_WIDTH) + 2 * MARGIN
    height = len(lines) * LINE_HEIGHT + 2 * MARGIN
    parts = [f'<svg xmlns="http://www.w3.org/2000/svg" xml:space="preserve" width="{width}" height="{height}" '
             f'viewBox="0 0 {width} {height}" font-family="Menlo,DejaVu Sans Mono,Consolas,monospace" font-size="13">',
             '<rect width="100%" height="100%" rx="6" fill="#1d2129"/>']
    for row, line in enumerate(lines, 1):
        colour = "#8fd18f" if line.startswith("$") else "#dde1e7"
        text = html.escape(line).replace(" ", "\N{NO-BREAK SPACE}")
        parts += [f'<text x="{MARGIN}" y="{MARGIN - 5 + row * LINE_HEIGHT}" fill="{colour}">{text}</text>'] * bool(line)
    return "\n".join([*parts, "</svg>\n"])


def main() -> None:
    with (
        tempfile.TemporaryDirectory(prefix="atsfs-", dir=scratch_parent()) as directory,
        Lab(directory, hosts=0, size="200T", format_options=["--label", "vms"]) as lab,
        San(lab.directory / "spare", size="1G", latency="10ms-30ms") as spare,
        Fleet(lab, directory) as fleet,
    ):
        lab.atsfs("qualify", spare.url, "--registrations", 4, "--record-in", lab.url)
        (ROOT / "docs/status.svg").write_text(to_svg(transcript(lab, fleet)), encoding="utf-8")


if __name__ == "__main__":
    main()
