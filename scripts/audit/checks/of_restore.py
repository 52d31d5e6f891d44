"""The promises of a restore: one cut, each payment once, and versions that never go back."""

from collections.abc import Iterator
from dataclasses import replace

from parts.restore import SECOND_CARD, RestoreRecord, highest_versions
from record import Call, Json, Payment, Record
from targets import ROAMING_LOGS, SALE_HALL

from . import sale
from .forging import Checks, Forgery, answering, ending_with

SAFE_IN_JAVASCRIPT = 2**53
LOG = ROAMING_LOGS[0]


def starts(record: RestoreRecord, restored: bool) -> list[Call]:
    calls = (call for call in record.old.calls if call.method == "start")
    return [c for c in calls if bool(record.final[f"{c.target}/status"]["result"]) == restored]


def was_early(record: RestoreRecord, call: Call) -> bool:
    return call.answer is not None and call.answer.answered < record.export.began


def restored_orders_add_up(record: RestoreRecord) -> Iterator[str]:
    """Restore: each order in the file ends in one sale or none, with one charge and one ticket."""
    return sale.unbalanced(record, starts(record, restored=True))


def nothing_comes_from_beyond_the_cut(record: RestoreRecord) -> Iterator[str]:
    """Restore: no seat is sold, and no cart has a ticket, by an order that the file lacks."""
    seats = {sold["seat"] for sold in record.final[f"{SALE_HALL}/sold"]["result"]}
    for path, body in record.final.items():
        if path.endswith("/tickets"):
            seats.update(ticket["seats"][0] for ticket in body["result"])
    for start in starts(record, restored=False):
        if start.args["seats"][0] in seats:
            yield f"{start.target} is missing, but got its seat"


def confirmed_writes_are_restored(record: RestoreRecord) -> Iterator[str]:
    """Restore: all that was confirmed before the export began is there, and no log has a gap."""
    for start in starts(record, restored=False):
        if was_early(record, start):
            yield f"lost {start}"
    for call in record.old.calls:
        if call.method == "append" and (answer := call.answer):
            found = record.final[f"{call.target}/read"]["result"][answer.outcome :][:1]
            if found != [call.args["value"]] and (found or was_early(record, call)):
                yield f"{found} is in the place of {call}"


def keys_are_restored(record: RestoreRecord) -> Iterator[str]:
    """Restore: a write from before the export that is repeated gets its first result."""
    for first, repeat in record.repeats:
        if not repeat.answer or repeat.answer.outcome != first:
            yield f"{first} came before {repeat}"


def no_other_effect_gets_a_key(record: RestoreRecord) -> Iterator[str]:
    """Restore: a key that the old cluster gave to an effect is never given to another."""
    firsts: dict[str, Payment] = {}
    for payment in record.payments:
        first = firsts.setdefault(payment.key, payment)
        if replace(first, approved=payment.approved) != payment:
            yield f"{first} had the key of {payment}"


def fallen_versions(earlier: Record, later: Record) -> Iterator[str]:
    seen = highest_versions(earlier)
    # A repeat rightly gets its first answer, with the version of that time.
    old_keys = {call.key for call in earlier.calls if call.key}
    for call in later.calls:
        floor, answer = seen.get(call.target, -1), call.answer
        if answer and call.key not in old_keys and not floor < answer.version < SAFE_IN_JAVASCRIPT:
            yield f"version {floor} had been shown before {call}"


def versions_never_go_back(record: RestoreRecord) -> Iterator[str]:
    """Restore: every version is above all from before, for ids that the file lacks too."""
    yield from fallen_versions(record.old, record)
    yield from fallen_versions(record, record.again)


def sessions_resume(record: RestoreRecord) -> Iterator[str]:
    """Restore: a client that names a version from before gets its snapshots and its events."""
    for call in record.calls:
        if call.min_version and not call.answer:
            yield str(call)
    for stream in record.streams:
        if stream.last == stream.after:
            yield f"the watch of {stream.target} after version {stream.after} was silent"


def a_second_import_revives_nothing(record: RestoreRecord) -> Iterator[str]:
    """Restore: importing again succeeds, and brings back no deleted object, nor its work."""
    yield from (str(command) for command in record.commands[-1:] if not command.succeeded)
    yield from (f"{target} is back: {read}" for target, read in record.revived.items() if read)
    yield from (f"ran again: {payment}" for payment in record.payments_of_the_second_import)


def paid_again(**changes: Json) -> Forgery[RestoreRecord]:
    def forge(record: RestoreRecord) -> RestoreRecord:
        orders = {start.target for start in starts(record, restored=True)}
        charges = (p for p in record.payments if p.path == "/charges" and p.approved)
        paid = next(payment for payment in charges if sale.order_of(payment) in orders)
        return replace(record, payments=[*record.payments, replace(paid, **changes)])

    return forge


def first_sale_shown_as(status: Json) -> Forgery[RestoreRecord]:
    def forge(record: RestoreRecord) -> RestoreRecord:
        paths = (f"{start.target}/status" for start in starts(record, restored=True))
        path = next(path for path in paths if record.final[path]["result"]["stage"] == "sold")
        return ending_with(record, path, lambda _: status)

    return forge


def unanswered(record: RestoreRecord) -> RestoreRecord:
    return replace(record, calls=[replace(call, sends=[]) for call in record.calls])


CHECKS: Checks[RestoreRecord] = {
    restored_orders_add_up: [
        paid_again(key="another key"),
        first_sale_shown_as({"stage": "refunded"}),
        lambda r: ending_with(r, "cart/cart0/tickets", lambda tickets: tickets[1:]),
        lambda r: ending_with(r, "cart/cart0/tickets", lambda tickets: tickets * 2),
    ],
    sale.orders_end: [first_sale_shown_as({"stage": "paying"})],
    nothing_comes_from_beyond_the_cut: [first_sale_shown_as(None)],
    confirmed_writes_are_restored: [
        first_sale_shown_as(None),
        lambda r: ending_with(r, f"{LOG}/read", lambda log: log[:1]),
    ],
    keys_are_restored: [lambda r: replace(r, repeats=[(-1, call) for _, call in r.repeats])],
    no_other_effect_gets_a_key: [paid_again(card=SECOND_CARD)],
    versions_never_go_back: [
        lambda r: answering(r, Call(LOG, "length", {}, "read"), 0, 1),
        lambda r: answering(r, Call(LOG, "length", {}, "read"), 0, SAFE_IN_JAVASCRIPT),
        lambda r: replace(r, again=r.old),
    ],
    sessions_resume: [
        unanswered,
        lambda r: replace(r, streams=[replace(stream, ids=[]) for stream in r.streams]),
    ],
    a_second_import_revives_nothing: [
        lambda r: replace(r, revived=dict.fromkeys(r.revived, 1)),
        lambda r: replace(r, payments_of_the_second_import=["a charge"]),
    ],
}
