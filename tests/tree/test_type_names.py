"""Two types of one name share their implicit constructors, and the linker keeps just one."""

import collections
import re

from processes import ROOT

OPENING = re.compile(r"^namespace ([\w:]+) \{", re.MULTILINE)
DEFINITION = re.compile(r"^(?:struct|class|enum class|enum) (\w+)(?: final)?(?: :[^;{]*)? \{", re.MULTILINE)


def test_no_two_headers_define_one_type():
    headers = collections.defaultdict(set)
    for header in (ROOT / "src").rglob("*.h"):
        text = header.read_text()
        for definition in DEFINITION.finditer(text):
            namespaces = OPENING.findall(text, 0, definition.start())
            headers[(*namespaces[-1:], definition[1])].add(str(header.relative_to(ROOT)))
    assert ("atsfs", "Link") in headers
    assert not {name: places for name, places in headers.items() if len(places) > 1}
