"""Promises about how soon, and in what form, the cluster answers."""

from collections.abc import Iterator

from record import NO_ANSWER, Record, Send, Span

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


def nodes_stop(record: Record) -> Iterator[str]:
    """SIGTERM stops a node within 5 s."""
    return overdue(record, record.stops)
