"""Lets a domain migrate although a log of its console, or of another character device, is on a volume.

The target would truncate that file while the source is still its one writer. So it appends.
"""

from xml.dom import minidom

from .commands import can_migrate


def with_appended_logs(xml: bytes) -> bytes:
    document = minidom.parseString(xml)
    logs = [(log, log.getAttribute("file")) for log in document.getElementsByTagName("log")]
    logs += [(source, source.getAttribute("path")) for source in document.getElementsByTagName("source")
             if source.parentNode.getAttribute("type") == "file"
             and source.parentNode.nodeName in ("serial", "console", "parallel", "channel")]
    truncated = [log for log, path in logs
                 if path and log.getAttribute("append") != "on" and can_migrate(path)["volume"] != ""]
    for log in truncated:
        log.setAttribute("append", "on")
    return document.documentElement.toxml().encode() if truncated else xml
