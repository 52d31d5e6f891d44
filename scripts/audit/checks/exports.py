"""The promises of `roost export`, for exports of the logs that were made during the faults."""

import json
from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Iterator

from record import Json, Record

from .state import appends, final_logs

VALUES = b"dvalues\0"
"""The key of a log's length, which a position follows in the key of each value."""


def values_in(rows: list[list[str]]) -> Iterator[Json]:
    for key, value in ((b64decode(key), value) for key, value in rows):
        if key.startswith(VALUES) and key != VALUES:
            yield json.loads(b64decode(value))


def exports_are_whole(record: Record) -> Iterator[str]:
    """An export holds each object once, as it was at one moment during the export."""
    logs = final_logs(record)
    acknowledged = [(call.target, answer) for call in appends(record) if (answer := call.answer)]
    for export in record.exports:
        name = f"the export at {export.began:.3f}"
        copies, values = Counter[str](), defaultdict[str, list[Json]](list)
        for page in map(json.loads, export.lines[1:-1]):
            log = f"log/{page['id']}"
            copies[log] += page["first"]
            values[log] += values_in(page["rows"])
        for log, count in copies.items():
            if count != 1 or values[log] != logs.get(log, [])[: len(values[log])]:
                yield f"{name} has {count} of {log}, in a state that it never had"
        for log, answer in acknowledged:
            if answer.answered < export.began and answer.outcome >= len(values[log]):
                yield f"{name} lacks position {answer.outcome} of {log}"
