"""The checks of the shop under faults, each with ways to doctor a record that it must notice."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import cast

from record import (
    NO_ANSWER,
    Call,
    Json,
    Mode,
    Record,
    Rule,
    Send,
    Span,
    Stream,
    Whereabouts,
)
from targets import DOOR, HALL, PANTRY, REGISTERS, ROAMING_LOGS, SALE_HALL, pinned_log

from . import crowd, exports, order, placement, sale, state, timing
from .forging import (
    LATER,
    Checks,
    Forgery,
    R,
    adding,
    answering,
    crowd_of,
    ending_with,
    first,
)

LOG = ROAMING_LOGS[0]
DENIAL = {"code": "unavailable", "detail": "", "retryable": True, "outcome": "not_applied"}


def old_read(mode: Mode, min_version: int = 0) -> Forgery[Record]:
    return lambda r: answering(r, Call(LOG, "length", {}, mode, None, min_version), 0, 0)


def rival_write(record: Record) -> Record:
    call, answer = first(record, LOG, "append")
    return adding(record, call, answer)


def second_answer(record: Record) -> Record:
    call, answer = first(record, LOG, "append")
    other = replace(answer, body=answer.body | {"version": answer.version + 1})
    return adding(record, replace(call, key="key"), answer, other)


def denied_write(record: Record) -> Record:
    call, answer = first(record, LOG, "append")
    return adding(record, call, replace(answer, status=503, body=DENIAL))


def denied_repeat(record: Record) -> Record:
    call, answer = first(record, LOG, "append")
    return adding(record, call, answer, Send("nyc1-0", LATER, LATER, 429, DENIAL))


def answer_without_lease(record: Record) -> Record:
    return replace(old_read("read")(record), isolations=[Span("nyc1-0", LATER - 1, LATER + 2)])


def failure_in_a_drain(status: int) -> Forgery[Record]:
    drains = [Span("nyc1-0", LATER - 1, LATER + 2)]
    return lambda record: replace(exchange(status, 1)(record), drains=drains)


def door_shown(rings: int, versions: int) -> Forgery[Record]:
    def forge(record: Record) -> Record:
        _, last = record.answered(DOOR)[DOOR][-1]
        result = {"admitted": last.outcome["admitted"] + rings}
        body = {"result": result, "version": last.version + versions}
        return adding(record, Call(DOOR, "progress", {}, "read"), replace(last, body=body))

    return forge


def dirty_read(record: Record) -> Record:
    return answering(record, Call(LOG, "read", {}, "read"), ["never durable"], 0)


def resurrection(record: Record) -> Record:
    _, deleted = first(record, REGISTERS[0], "delete")
    return answering(record, Call(REGISTERS[0], "get", {}, "read"), "old", deleted.version)


def hidden_row(record: Record) -> Record:
    _, added = first(record, PANTRY, "add")
    return answering(record, Call(PANTRY, "items", {}, "read"), {}, added.version)


def seat_shown(after: str, shown: str) -> Forgery[Record]:
    def forge(record: Record) -> Record:
        call, answer = first(record, HALL, after)
        read = Call(HALL, "seat", {"seat": call.args["seats"][0]}, "read")
        seat = {"state": shown, "buyer": call.args["buyer"]}
        if (after, shown) == ("hold", "free"):
            body = {"result": seat, "version": answer.version}
            return adding(record, read, replace(answer, answered=call.began - 1, body=body))
        return answering(record, read, seat, answer.version)

    return forge


def double_sale(record: Record) -> Record:
    call, answer = first(record, HALL, "buy")
    return adding(record, replace(call, args=call.args | {"buyer": "rival"}), answer)


def charged_again(**changes: Json) -> Forgery[Record]:
    def forge(record: Record) -> Record:
        paid = next(p for p in record.payments if p.path == "/charges" and p.approved)
        return replace(record, payments=[*record.payments, replace(paid, **changes)])

    return forge


def order_ended(stage: str, reason: str) -> Forgery[Record]:
    def forge(record: Record) -> Record:
        order = next(call.target for call in record.calls if call.method == "start")
        status = {"stage": stage, "reason": reason}
        others = [paid for paid in record.payments if sale.order_of(paid) != order]
        return replace(ending_with(record, f"{order}/status", lambda _: status), payments=others)

    return forge


def late_ring(record: Record) -> Record:
    call, answer = first(record, DOOR, "progress")
    return answering(record, replace(call, mode="read"), answer.outcome, answer.version)


def key_forgotten(record: Record) -> Record:
    _, answer = first(record, LOG, "append")
    return replace(record, reused_keys=[replace(c, sends=[answer]) for c in record.reused_keys])


def answer_of_the_removed(record: Record) -> Record:
    return replace(record, calls_of_the_removed=[first(record, LOG, "append")[0]])


def exporting(change: Callable[[list[str]], list[str]]) -> Forgery[Record]:
    def forge(record: Record) -> Record:
        forged = [replace(export, lines=change(export.lines)) for export in record.exports[-1:]]
        return replace(record, exports=forged)

    return forge


def exchange(status: int, seconds: float) -> Forgery[Record]:
    send = Send("a running node", LATER, LATER + seconds, status, DENIAL)
    return lambda record: adding(record, Call(LOG, "length", {}, "read"), send)


def stream(ids: list[int], cut: float | None) -> Forgery[Record]:
    return lambda record: replace(record, streams=[Stream("a running node", LOG, 4, ids, cut)])


def astray(rule: Rule) -> Forgery[Record]:
    whereabouts = [Whereabouts(rule, LOG, ["nyc1"], ["nyc1", "lon1"])]
    return lambda record: replace(record, whereabouts=whereabouts)


TOO_LONG = [Span("forged", LATER, LATER + 5.1)]
CHECKS: Checks[Record] = {
    state.writes_survive: [lambda r: ending_with(r, f"{LOG}/read", lambda log: log[1:])],
    state.registers_replay: [resurrection],
    state.removed_rows_hide_nothing: [hidden_row],
    order.real_time_order: [old_read("read")],
    order.leases_end: [answer_without_lease],
    order.caches_keep_no_owner_read: [old_read("read")],
    order.one_history: [rival_write],
    state.reads_show_durable_state: [dirty_read],
    order.fresh_snapshots: [old_read("snapshot")],
    order.sessions_never_go_back: [old_read("snapshot", min_version=1)],
    timing.objects_recover: [lambda r: replace(r, outages=TOO_LONG)],
    timing.errors_are_retryable: [exchange(500, 1), exchange(503, 1)],
    order.keys_repeat_answers: [second_answer, denied_repeat],
    order.keys_serve_one_write: [key_forgotten],
    state.writes_apply_once: [lambda r: ending_with(r, f"{LOG}/read", lambda log: log * 2)],
    state.not_applied_is_true: [denied_write],
    timing.gateways_answer: [exchange(503, 5.1), exchange(NO_ANSWER, 1)],
    crowd.crowds_are_kept: [
        crowd_of([("a", 0, 0)], []),
        crowd_of([("a", 0, 0)], ["a", "a"]),
        crowd_of([("a", "429 not_applied", 0)], ["a"]),
    ],
    crowd.crowds_are_answered: [
        crowd_of([("a", 0, 5.1)], ["a"]),
        crowd_of([("a", "500 unknown", 0)], []),
    ],
    timing.timers_ring_once: [
        door_shown(rings=1, versions=0),
        door_shown(rings=2, versions=2),
        lambda r: replace(r, rings_before_the_lull=int(LATER)),
    ],
    timing.due_timers_ring_first: [late_ring],
    timing.drains_fail_nothing: [failure_in_a_drain(503), failure_in_a_drain(NO_ANSWER)],
    timing.nodes_stop: [lambda r: replace(r, stops=TOO_LONG)],
    order.watches_last: [
        stream([3], None),
        stream([4, 4], None),
        stream([5], LATER),
        lambda r: replace(r, watched_after_the_lull=[("nyc1-0", LOG, 1)]),
    ],
    order.the_removed_are_fenced: [answer_of_the_removed],
    exports.exports_are_whole: [
        exporting(lambda lines: [line for line in lines if "pinned-nyc1" not in line]),
        exporting(lambda lines: lines[:2] + lines[1:]),
        lambda r: ending_with(r, f"{pinned_log('nyc1')}/read", lambda log: log[1:]),
    ],
    placement.births_are_in_place: [astray("birth")],
    placement.moves_arrive: [astray("move")],
    placement.objects_follow_demand: [astray("demand")],
    placement.pins_hold: [astray("pin")],
    placement.confinements_hold: [astray("confinement")],
    sale.seats_replay: [
        double_sale,
        seat_shown("buy", "free"),
        seat_shown("hold", "free"),
        seat_shown("hold", "held"),
    ],
    sale.orders_add_up: [
        charged_again(key="another key"),
        lambda r: ending_with(r, "cart/cart0/tickets", lambda tickets: tickets[1:]),
        lambda r: ending_with(r, "cart/cart0/tickets", lambda tickets: tickets * 2),
    ],
    sale.orders_end: [order_ended("paying", "")],
    sale.effects_keep_their_keys: [
        charged_again(key="another key", approved=False),
        charged_again(reference="another~order/0"),
    ],
    sale.orders_hear_the_truth: [
        order_ended("failed", "not_held"),
        order_ended("failed", "declined"),
        order_ended("refunded", "paid_too_late"),
        lambda r: ending_with(r, f"{SALE_HALL}/counts", lambda counts: counts | {"held": 1}),
    ],
}


def borrowed(*checks: Callable[[Record], Iterator[str]]) -> Checks[R]:
    """For another part. A forgery keeps the type of its record, as `replace` does."""
    return cast(Checks[R], {check: CHECKS[check] for check in checks})
