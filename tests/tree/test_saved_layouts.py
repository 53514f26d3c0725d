"""What a daemon saves for the next cannot change its layout unless saved_state_version is raised.

saved_layouts.txt has the layouts of the present version, as the compiler sees them. After raising
the version, run this file as a program to write it anew. That refuses a change which would keep this
version from reading the last one's state, unless oldest_readable_version is raised too.
"""

import json
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
RECORD = HERE / "saved_layouts.txt"
VERSION = "src/restart/saved_state_version.cc"

# By a file that uses them. Each brings along the types that it contains.
TYPES = {
    "cluster/succession.cc": ["Succession::RestartRecord"],
    "device/change_trail.cc": ["ChangeEntry", "ChangeTrail::Header", "ChangeTrail::Ring"],
    "export/disk_state.cc": ["vhost::DiskState"],
    "restart/kept_records.cc": ["(anonymous namespace)::Entry"],
    "fuse/kept_mount.cc": ["fuse::(anonymous namespace)::Heading"],
    "fuse/kept_requests.cc": ["fuse::KeptRequests::Buffer", "fuse::KeptRequests::EverUsed"],
    "fuse/nodes.cc": ["fuse::Node::Saved"],
    "fuse/snapshot_files.cc": ["fuse::SnapshotNodes::Saved"],
    "fuse/snapshot_holds.cc": ["fuse::SnapshotHolds::Saved"],
    "fuse/open_files.cc": ["fuse::(anonymous namespace)::SavedOpening", "Token", "ByteLock"],
    "vhost/inflight.cc": ["vhost::InflightTable"],
    "vhost/kept_connection.cc": ["vhost::KeptConnection::Shared", "vhost::KeptConnection::Fixed", "StoredFdId"],
}
# What no type shows: places in a file, the order of an encoding, the keys of JSON, who saves what.
TEXTS = {
    "device/lasting_memory.h": r"\b(?:size|bytes) = [^;]+",
    "lease/token.h": r"\bcodec\([^;]+",
    "export/export_record.cc": r'(?<=\{)"\w+"(?=,)|(?<=json\[)"\w+"(?=\] =)',
    "fuse/kept_mount.cc": r"\b\w+_bytes = [^;]+",
    "restart/mapped_memory.h": r"\bheader_bytes = [^;]+",
    "restart/kept_records.cc": r"\bheader_bytes = [^;]+",
    "fuse/kept_requests.h": r"constexpr uint64_t (?:max_buffers|\w*bytes) = [^;]+|constexpr Shape \w+\{\w+",
    "fuse/*.cc": r"\ball<[\w:]+>\(Shelf::\w+\)",
}

# The records on shelves, each of which is saved with its size; Marks ends one. A Token is saved by its encoding.
ENCODED = {"Token"}
MAY_GROW = {"ByteLock", "fuse::Node::Saved", "fuse::SavedOpening", "fuse::Marks", "fuse::SnapshotHolds::Saved", *ENCODED}

# For gdb. Names of fields count, or two of one type could change places.
DESCRIBE = """
def describe(type, seen):
    type = type.strip_typedefs().unqualified()
    if type.code == gdb.TYPE_CODE_ARRAY:
        return f"{describe(type.target(), seen)}[{type.range()[1] + 1}]"
    name = (type.name or str(type)).replace("atsfs::", "").replace("(anonymous namespace)::", "")
    if name.startswith(("std::array<", "std::optional<")):
        kind = name.partition("<")[0]
        return f"{kind}<{describe(type.template_argument(0), seen)}> of {type.sizeof}"
    if "atsfs::" not in str(type) or name.startswith(("std::", "Number<")):
        return f"{name} of {type.sizeof}"
    if name not in seen:
        seen.add(name)
        if type.code == gdb.TYPE_CODE_ENUM:
            parts = [f"{field.name.rpartition(':')[2]}={field.enumval}" for field in type.fields()]
        else:
            parts = [f"{field.name}@{field.bitpos // 8} {describe(field.type, seen)}"
                     for field in type.fields() if hasattr(field, "bitpos")]
        for part in [f"{type.sizeof} bytes", *parts]:
            print(f"{name}: {part}")
    return name
"""


def describe_types(source, scratch):
    commands = json.loads((ROOT / "build/compile_commands.json").read_text())
    command = next(each for each in commands if each["file"].endswith(f"/src/{source}"))
    flags = [word for word in shlex.split(command["command"]) if re.match("-[DI]|-std|-isystem|/usr/include", word)]
    output = Path(scratch, source.replace("/", "-"))
    subprocess.run(["clang++-19", *flags, "-g", "-fstandalone-debug", "-c", command["file"], "-o", output], check=True)
    script = output.with_suffix(".py")
    script.write_text(DESCRIBE + f"for name in {TYPES[source]}: describe(gdb.lookup_type('atsfs::' + name), set())\n"
                      "print('done')")
    described = subprocess.run(["gdb", "-nx", "-batch", "-x", script, output], capture_output=True, text=True)
    assert described.stdout.endswith("done\n"), f"{source}: {described.stderr}"
    return described.stdout.splitlines()[:-1]


def quote_texts(files):
    found = [f"{files}: {' '.join(text.split())}" for path in sorted((ROOT / "src").glob(files))
             if not path.stem.endswith("_test") for text in re.findall(TEXTS[files], path.read_text())]
    assert found, f"{files} has nothing like {TEXTS[files]}"
    return found


def present_layouts():
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(4) as pool:
        parts = [*pool.map(lambda source: describe_types(source, scratch), TYPES), *map(quote_texts, TEXTS)]
    return sorted({line for part in parts for line in part})


def present_version(constant="saved_state_version"):
    return int(re.search(rf"{constant} = (\d+);", (ROOT / VERSION).read_text())[1])


def breaches(old, new):
    """What keeps a program with the layouts `new` from reading state that was saved with `old`."""
    def numbers(lines, pattern):
        return {found[1]: int(found[2]) for line in lines if (found := re.fullmatch(pattern, line))}

    sizes, spares = numbers(old, r"(\S+): (\d+) bytes"), numbers(old, r"(\S+): spare_?@(\d+) .*")
    found = []
    for line in set(old) - set(new):
        name, _, part = line.partition(": ")
        if not part.startswith("spare") and not (name in MAY_GROW and part.endswith(" bytes")):
            found.append(f"gone or moved: {line}")
    for line in set(new) - set(old):
        field = re.fullmatch(r"(\S+): \w+@(\d+) .*", line)
        if field and field[1] in sizes and field[1] not in ENCODED:
            if int(field[2]) < spares.get(field[1], sizes[field[1]]):
                found.append(f"in the last version's padding: {line}")
    return sorted(found)


def recorded():
    version, *layouts = RECORD.read_text().splitlines()
    return int(version.removeprefix("version ")), layouts


def test_no_saved_layout_changes_within_a_version():
    version, layouts = recorded()
    assert present_layouts() == layouts and present_version() == version, (
        f"raise the number in {VERSION}, and run {Path(__file__).name} as a program")


@pytest.mark.parametrize("new, is_readable", [
    (["A: 16 bytes", "A: x@0 int of 4", "A: y@8 int of 4"], True),
    (["A: 16 bytes", "A: x@0 int of 4", "A: y@4 int of 4", "A: spare@8 long of 8"], False),
    (["A: 16 bytes", "A: x@8 int of 4"], False),
    (["A: 24 bytes", "A: x@0 int of 4", "A: spare@8 long of 8", "A: y@16 int of 4"], False),
])
def test_a_new_field_can_go_only_into_the_spare_room(new, is_readable):
    assert (not breaches(["A: 16 bytes", "A: x@0 int of 4", "A: spare@8 long of 8"], new)) == is_readable


def test_a_record_on_a_shelf_can_grow_at_its_end():
    old = ["ByteLock: 8 bytes", "ByteLock: x@0 int of 4"]
    assert not breaches(old, ["ByteLock: 16 bytes", "ByteLock: x@0 int of 4", "ByteLock: y@8 int of 4"])
    assert breaches(old, [*old, "ByteLock: y@4 int of 4"])


if __name__ == "__main__":
    present = present_layouts()
    if present != recorded()[1] and present_version() <= recorded()[0]:
        sys.exit(f"A layout has changed. First raise the number in {VERSION}.")
    if present_version("oldest_readable_version") <= recorded()[0] and (found := breaches(recorded()[1], present)):
        sys.exit("\n".join([*found, "See src/restart/saved_state.h for where a new field can go."]))
    RECORD.write_text("\n".join([f"version {present_version()}", *present, ""]))
