"""Promises about what objects hold, checked by replaying their answers in the order of versions."""

from collections import Counter
from collections.abc import Iterator

from record import Call, Json, Record, is_change
from targets import PANTRY


def final_logs(record: Record) -> dict[str, list[Json]]:
    logs = (path for path in record.final if path.startswith("log/") and path.endswith("/read"))
    return {path.removesuffix("/read"): record.final[path]["result"] for path in logs}


def appends(record: Record) -> list[Call]:
    return [call for call in record.calls if call.method == "append"]


def is_denied(call: Call) -> bool:
    return call.answer is None and call.sends[-1].body.get("outcome") == "not_applied"


def writes_survive(record: Record) -> Iterator[str]:
    """Durable: each acknowledged append is still at the position that it was given."""
    logs = final_logs(record)
    for call in appends(record):
        value, answer = call.args["value"], call.answer
        if answer and logs[call.target][answer.outcome : answer.outcome + 1] != [value]:
            yield f"lost {call}"


def writes_apply_once(record: Record) -> Iterator[str]:
    """Once only: a log holds only what was sent to it, and nothing twice."""
    sent = {(call.target, call.args["value"]) for call in appends(record)}
    for log, values in final_logs(record).items():
        for value, count in Counter(values).items():
            if count > ((log, value) in sent):
                yield f"{log} holds {value} {count} times"


def not_applied_is_true(record: Record) -> Iterator[str]:
    """Once only: a write that was answered `not_applied` never appears."""
    logs = {log: set(values) for log, values in final_logs(record).items()}
    for call in appends(record):
        if is_denied(call) and call.args["value"] in logs[call.target]:
            yield f"applied after all: {call}"


def reads_show_durable_state(record: Record) -> Iterator[str]:
    """No early output: a read of a log shows every append up to its version, all durable."""
    logs = final_logs(record)
    for log, pairs in record.answered("log/").items():
        length = 0
        for call, answer in pairs:
            if call.method == "append":
                shown, is_right = answer.outcome + 1, answer.outcome >= length
            elif call.method == "length":
                shown, is_right = answer.outcome, length <= answer.outcome <= len(logs[log])
            else:
                start = call.args.get("from", 0)
                end = start + len(answer.outcome)
                shown = end if answer.outcome else 0
                is_right = length <= end and answer.outcome == logs[log][start:end]
            if not is_right:
                yield f"after {length} values: {call}"
            length = max(length, shown)


def registers_replay(record: Record) -> Iterator[str]:
    """Linearizable: puts, swaps, deletes and reads fit one order; deleted data never returns."""
    for pairs in record.answered("register/").values():
        value = None
        for call, answer in pairs:
            if call.method == "get" and answer.outcome != value:
                yield f"it held {value}: {call}"
            if call.method == "cas" and (value == call.args["expect"]) != (answer.status == 200):
                yield f"it held {value}: {call}"
            if is_change(call, answer):
                value = call.args.get("value")


def removed_rows_hide_nothing(record: Record) -> Iterator[str]:
    """Linearizable: a scan shows exactly the rows that are left, however many were removed."""
    items: dict[str, int] = {}
    for call, answer in record.answered(PANTRY)[PANTRY]:
        if call.method == "add":
            items[call.args["item"]] = call.args["qty"]
        elif call.method == "remove":
            items.pop(call.args["item"], None)
        elif call.method == "delete":
            items.clear()
        elif wrong := items.items() ^ answer.outcome.items():
            yield f"wrong about {len(wrong)} items, from {min(wrong)}: {call}"
