"""Every check, with ways to doctor a sound record that it must notice."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import check_crowd
import check_order
import check_sale
import check_state
import check_time
from pantry import PANTRY
from record import (
    NO_ANSWER,
    Call,
    Crowd,
    Json,
    Mode,
    Payment,
    Post,
    Record,
    Send,
    Span,
    Stream,
)
from users import DOOR, HALL, REGISTERS, ROAMING_LOGS

Check = Callable[[Record], Iterator[str]]
Forgery = Callable[[Record], Record]
LOG, LATER = ROAMING_LOGS[0], 1e6
DENIAL = {"code": "unavailable", "detail": "", "retryable": True, "outcome": "not_applied"}


def first(record: Record, target: str, method: str) -> tuple[Call, Send]:
    pairs = record.answered(target)[target]
    return next((c, answer) for c, answer in pairs if c.method == method and answer.status == 200)


def adding(record: Record, call: Call, *sends: Send) -> Record:
    return replace(record, calls=[*record.calls, replace(call, sends=list(sends))])


def answering(record: Record, call: Call, result: Json, version: int) -> Record:
    body = {"result": result, "version": version}
    return adding(record, call, Send("nyc1-0", LATER, LATER + 1, 200, body))


def ending_with(record: Record, path: str, change: Callable[[Json], Json]) -> Record:
    body = record.final[path] | {"result": change(record.final[path]["result"])}
    return replace(record, final=record.final | {path: body})


def old_read(mode: Mode, min_version: int = 0) -> Forgery:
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


def failure_in_a_drain(status: int) -> Forgery:
    drains = [Span("nyc1-0", LATER - 1, LATER + 2)]
    return lambda record: replace(exchange(status, 1)(record), drains=drains)


def door_shown(rings: int, versions: int) -> Forgery:
    def forge(record: Record) -> Record:
        _, last = record.answered(DOOR)[DOOR][-1]
        result = {"admitted": last.outcome["admitted"] + rings}
        body = {"result": result, "version": last.version + versions}
        return adding(record, Call(DOOR, "progress", {}, "read"), replace(last, body=body))

    return forge


def crowd(posts: list[Post], kept: list[str]) -> Forgery:
    return lambda record: replace(record, crowds=[Crowd("chat/forged", posts, kept)])


def dirty_read(record: Record) -> Record:
    return answering(record, Call(LOG, "read", {}, "read"), ["never durable"], 0)


def resurrection(record: Record) -> Record:
    _, deleted = first(record, REGISTERS[0], "delete")
    return answering(record, Call(REGISTERS[0], "get", {}, "read"), "old", deleted.version)


def hidden_row(record: Record) -> Record:
    _, added = first(record, PANTRY, "add")
    return answering(record, Call(PANTRY, "items", {}, "read"), {}, added.version)


def seat_shown(after: str, state: str) -> Forgery:
    def forge(record: Record) -> Record:
        call, answer = first(record, HALL, after)
        read = Call(HALL, "seat", {"seat": call.args["seats"][0]}, "read")
        seat = {"state": state, "buyer": call.args["buyer"]}
        if (after, state) == ("hold", "free"):
            body = {"result": seat, "version": answer.version}
            return adding(record, read, replace(answer, answered=call.began, body=body))
        return answering(record, read, seat, answer.version)

    return forge


def double_sale(record: Record) -> Record:
    call, answer = first(record, HALL, "buy")
    return adding(record, replace(call, args=call.args | {"buyer": "rival"}), answer)


def double_charge(record: Record) -> Record:
    paid = next(p for p in record.payments if p.path == "/charges" and p.approved)
    again = Payment(paid.path, "another key", paid.reference, approved=True)
    return replace(record, payments=[*record.payments, again])


def exchange(status: int, seconds: float) -> Forgery:
    send = Send("a running node", LATER, LATER + seconds, status, DENIAL)
    return lambda record: adding(record, Call(LOG, "length", {}, "read"), send)


def stream(ids: list[int], cut: float | None) -> Forgery:
    return lambda record: replace(record, streams=[Stream("a running node", LOG, 4, ids, cut)])


TOO_LONG = [Span("forged", LATER, LATER + 5.1)]
CHECKS: dict[Check, list[Forgery]] = {
    check_state.writes_survive: [lambda r: ending_with(r, f"{LOG}/read", lambda log: log[1:])],
    check_state.registers_replay: [resurrection],
    check_state.removed_rows_hide_nothing: [hidden_row],
    check_order.real_time_order: [old_read("read")],
    check_order.leases_end: [answer_without_lease],
    check_order.one_history: [rival_write],
    check_state.reads_show_durable_state: [dirty_read],
    check_order.fresh_snapshots: [old_read("snapshot")],
    check_order.sessions_never_go_back: [old_read("snapshot", min_version=1)],
    check_time.objects_recover: [lambda r: replace(r, outages=TOO_LONG)],
    check_time.errors_are_retryable: [exchange(500, 1), exchange(503, 1)],
    check_order.keys_repeat_answers: [second_answer, denied_repeat],
    check_state.writes_apply_once: [lambda r: ending_with(r, f"{LOG}/read", lambda log: log * 2)],
    check_state.not_applied_is_true: [denied_write],
    check_time.gateways_answer: [exchange(503, 5.1), exchange(NO_ANSWER, 1)],
    check_crowd.crowds_are_kept: [
        crowd([("a", 0, 0)], []),
        crowd([("a", 0, 0)], ["a", "a"]),
        crowd([("a", "429 not_applied", 0)], ["a"]),
    ],
    check_crowd.crowds_are_answered: [
        crowd([("a", 0, 5.1)], ["a"]),
        crowd([("a", "500 unknown", 0)], []),
    ],
    check_time.timers_ring_once: [
        door_shown(rings=1, versions=0),
        door_shown(rings=2, versions=2),
        lambda r: replace(r, final=r.final | {"rings": LATER}),
    ],
    check_time.drains_fail_nothing: [failure_in_a_drain(503), failure_in_a_drain(NO_ANSWER)],
    check_time.nodes_stop: [lambda r: replace(r, stops=TOO_LONG)],
    check_order.watches_last: [
        stream([4], None),
        stream([5], LATER),
        lambda r: replace(r, final=r.final | {"watched": {f"nyc1-0 {LOG}": 1}}),
    ],
    check_state.pins_hold: [lambda r: replace(r, owners=[("nyc1", "nyc2")])],
    check_state.confinements_hold: [lambda r: replace(r, copies=[(["nyc1"], ["nyc1", "lon1"])])],
    check_sale.seats_replay: [
        double_sale,
        seat_shown("buy", "free"),
        seat_shown("hold", "free"),
        seat_shown("hold", "held"),
    ],
    check_sale.orders_add_up: [
        double_charge,
        lambda r: ending_with(r, "cart/cart0/tickets", lambda tickets: tickets[1:]),
        lambda r: ending_with(r, "cart/cart0/tickets", lambda tickets: tickets * 2),
    ],
}
