"""Promises about how soon, and in what form, the cluster answers."""

from collections.abc import Iterator

from record import NO_ANSWER, Record, Send, Span
from targets import DOOR

from .order import newest_before

BOUND_S = 5


def exchanges(record: Record) -> Iterator[tuple[str, Send]]:
    for call in record.calls:
        if call.mode != "watch":
            yield from ((f"{call.target}/{call.method}", send) for send in call.sends)


def overdue(record: Record, spans: list[Span]) -> Iterator[str]:
    for span in spans:
        if record.elapsed(span.began, span.ended) > BOUND_S:
            yield f"{span.what} took from {span.began:.3f} to {span.ended:.3f}"


def gateways_answer(record: Record) -> Iterator[str]:
    """A running node answers every request within 5 s."""
    for name, send in exchanges(record):
        is_late = send.answered - send.sent > BOUND_S < record.elapsed(send.sent, send.answered)
        has_failed = is_late or send.status == NO_ANSWER
        if has_failed and not record.was_down(send.node, send.sent, send.answered):
            yield f"{name}: {send}"


def errors_are_retryable(record: Record) -> Iterator[str]:
    """Failover: a sound request that is not served gets a 429 or 503 that says to try again."""
    for name, send in exchanges(record):
        if send.status not in (NO_ANSWER, 200):
            is_well_formed = (
                send.content_type == "application/problem+json"
                and {"code", "detail"} <= send.body.keys()
                and send.body.get("outcome") in ("not_applied", "unknown")
                and send.body.get("retryable") == send.has_retry_after == (send.status != 409)
            )
            if send.status not in (409, 429, 503) or not is_well_formed:
                yield f"{name}: {send}"


def objects_recover(record: Record) -> Iterator[str]:
    """Failover: with two sites dead, paused or cut off, every object answers again within 5 s."""
    return overdue(record, record.outages)


def drains_fail_nothing(record: Record) -> Iterator[str]:
    """While a node is drained and stopped, every request to another is served."""
    for name, send in exchanges(record):
        # Clients go on calling a node that an earlier fault has removed for good.
        if send.status == NO_ANSWER and record.was_down(send.node, send.sent, send.answered):
            continue
        for drain in record.drains:
            is_during = drain.began < send.sent and send.answered < drain.ended
            if is_during and send.node != drain.what and not send.is_definite:
                yield f"{name}: {send}"


def timers_ring_once(record: Record) -> Iterator[str]:
    """A timer that sets itself for a second later rings once each time, never early, and goes on."""
    pairs = record.answered(DOOR)[DOOR]
    set_by, paced = next(pair for pair in pairs if pair[0].method == "pace")
    last_ring, next_ring, rung = set_by.began, set_by.began + 1, 0
    for call, answer in pairs:
        if call.method == "progress" and answer.version >= paced.version:
            rings = answer.outcome["admitted"]
            if rings > rung:
                last_ring = next_ring + (rings - rung - 1) - (rings - rung) * record.clock_error_s
                next_ring, rung = last_ring + 1, rings
            if rings != answer.version - paced.version or answer.answered < last_ring:
                yield f"not before {last_ring:.3f}, with version {paced.version} at first: {call}"
            if call.mode == "read":
                # The owner had not run the next ring, so a late one delays all that follow.
                next_ring = max(next_ring, call.began)
    if record.final[f"{DOOR}/progress"]["result"]["admitted"] <= record.rings_before_the_lull:
        yield f"the timer stopped after {rung} rings"


def due_timers_ring_first(record: Record) -> Iterator[str]:
    """A timer that is due runs before any other turn at the owner."""
    pairs = record.answered(DOOR)[DOOR]
    newest = newest_before([pair for pair in pairs if pair[0].method != "join"])
    for call, answer in pairs:
        # Each version from `pace` on was made by a turn that set the timer for a second later.
        if call.mode == "read" and answer.version <= newest(call.began - 1 - record.clock_error_s):
            yield f"a second after that version was shown: {call}"


def nodes_stop(record: Record) -> Iterator[str]:
    """SIGTERM stops a node within 5 s."""
    return overdue(record, record.stops)
