"""Looks for key, in the clear, in what the nodes wrote."""

from base64 import b64decode
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from audit.record import Call, Record
from audit.safety import Finding


def check(record: Record, files: dict[str, list[Path]]) -> Iterator[Finding]:
    """Searches each node's files for the uncollected keys that it must still hold."""
    held: dict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.style == "abandoned" and call.status == 200:
            pair = record.pair_at(call.pair, call.due)
            held[pair.source].append(call)
            held[pair.target].append(call)
    for node, calls in held.items():
        content = b"".join(
            file.read_bytes() for m in record.machines(node) for file in files[m]
        )
        for call in calls:
            text = call.keys[0][1]
            key = b64decode(text)
            if any(f in content for f in (key, text.encode(), key.hex().encode())):
                yield Finding("key-in-file", [call])
