"""Promises that hold for any class: order, freshness, keys and watches."""

import json
from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import accumulate, pairwise

from record import Call, Record, Send, is_change

SNAPSHOT_AGE_S = 2
LEASE_S = 0.8


def newest_before(pairs: list[tuple[Call, Send]]) -> Callable[[float], int]:
    """The highest version that anyone had been shown by a given time."""
    answers = sorted((answer.answered, answer.version) for _, answer in pairs)
    highest = [-1, *accumulate((version for _, version in answers), max)]
    return lambda time: highest[bisect_left(answers, (time, 0))]


def must_raise_version(call: Call, answer: Send) -> bool:
    return is_change(call, answer) and call.method not in ("delete", "admit")


def real_time_order(record: Record) -> Iterator[str]:
    """No early output: nothing that anyone was shown is missing from a later call at the owner."""
    for pairs in record.answered().values():
        newest = newest_before(pairs)
        for call, answer in pairs:
            seen = newest(call.began)
            is_behind = answer.version < seen + must_raise_version(call, answer)
            if call.mode in ("write", "read") and is_behind:
                yield f"version {seen} had been shown before {call}"


def leases_end(record: Record) -> Iterator[str]:
    """Linearizable: a node that is cut off gives no owner's answer once its lease has run out."""
    for call in record.calls:
        if call.mode in ("write", "read") and (answer := call.answer):
            for cut in record.isolations:
                is_during = cut.began + LEASE_S < answer.sent and answer.answered < cut.ended
                if is_during and cut.what == answer.node:
                    yield f"cut off at {cut.began:.3f}: {call}"


def one_history(record: Record) -> Iterator[str]:
    """Linearizable: a version is made by one write, and always reads the same."""
    for pairs in record.answered().values():
        writes: dict[int, Call] = {}
        reads: dict[tuple[int, str, str], Send] = {}
        for call, answer in pairs:
            if must_raise_version(call, answer):
                if (rival := writes.setdefault(answer.version, call)) is not call:
                    yield f"one version for {call} and {rival}"
            elif call.mode != "write":
                question = answer.version, call.method, json.dumps(call.args)
                if (first := reads.setdefault(question, answer)).outcome != answer.outcome:
                    yield f"{first} differs from {call}"


def fresh_snapshots(record: Record) -> Iterator[str]:
    """Fresh snapshots: a snapshot is at most 2 s stale."""
    for pairs in record.answered().values():
        newest = newest_before(pairs)
        for call, answer in pairs:
            if call.mode == "snapshot" and answer.version < newest(call.began - SNAPSHOT_AGE_S):
                yield f"version {newest(call.began - SNAPSHOT_AGE_S)} was 2 s old at {call}"


def sessions_never_go_back(record: Record) -> Iterator[str]:
    """Fresh snapshots: no answer is older than `Roost-Min-Version`."""
    for call in record.calls:
        if (answer := call.answer) and answer.version < call.min_version:
            yield f"asked for version {call.min_version}: {call}"


def keys_repeat_answers(record: Record) -> Iterator[str]:
    """Once only: every repeat of a key, quoted or not, gets the first answer, a refusal too, and no denial."""
    for call in record.calls:
        answers = [(s.status, s.version, s.outcome) for s in call.sends if s.is_definite]
        if call.key and any(answer != answers[0] for answer in answers):
            yield f"{answers} for {call}"
        if (first := call.answer) and first.status == 200:
            for send in call.sends:
                if send.sent > first.answered and send.body.get("outcome") == "not_applied":
                    yield f"{send} denies {call}"


def keys_serve_one_write(record: Record) -> Iterator[str]:
    """Once only: after moves and failovers, another write under a used key is refused."""
    for call in record.reused_keys:
        if (call.sends[-1].status, call.sends[-1].body.get("code")) != (422, "key_reused"):
            yield str(call)


def caches_keep_no_owner_read(record: Record) -> Iterator[str]:
    """Linearizable: an owner read forbids a proxy to answer the next one from its cache."""
    for call in record.calls:
        answer = call.answer if call.mode == "read" else None
        if answer and not any(rule in answer.cache_control for rule in ("no-store", "no-cache")):
            yield str(call)


def the_removed_are_fenced(record: Record) -> Iterator[str]:
    """A node that was removed or declared lost serves nothing, though it keeps its disk."""
    return (str(call) for call in record.calls_of_the_removed if call.answer)


def watches_last(record: Record) -> Iterator[str]:
    """A watch's versions only rise and reach the last, and it ends only with its node."""
    for stream in record.streams:
        # A resumed watch may begin with the version that its client has.
        ids = [-1 if stream.after is None else stream.after - 1, *stream.ids]
        if any(later <= earlier for earlier, later in pairwise(ids)):
            yield f"versions fell or repeated on {stream.target} at {stream.node}"
        if stream.cut and not record.was_down(stream.node, stream.cut - 1, stream.cut):
            yield f"{stream.node} ended its watch of {stream.target} at {stream.cut:.3f}"
    for node, target, version in record.watched_after_the_lull:
        last = next(body for path, body in record.final.items() if path.startswith(f"{target}/"))
        if version != last["version"]:
            yield f"{node}'s watch of {target} stayed at {version}, short of {last['version']}"
