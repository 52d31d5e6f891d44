"""The shop's promises: one buyer for a seat, holds that lapse on time, and charges that match."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from record import Call, Payment, Record, Send, is_open
from targets import HALL, HALL_SEATS, SALE_HALL

LAPSES_WITHIN_S = 2


@dataclass
class Claim:
    state: str
    buyer: str
    may_lapse_from: float = inf
    has_lapsed_by: float = inf


class Hall:
    """A model of the seat map. A lapse has no caller, so it is inferred from the next answer."""

    def __init__(self, clock_error_s: float) -> None:
        self.clock_error_s = clock_error_s
        self.claims: dict[int, Claim] = {}

    def may_be_free(self, seat: int, answer: Send) -> bool:
        return seat not in self.claims or self.claims[seat].may_lapse_from <= answer.answered

    def may_be_claimed(self, seat: int, call: Call) -> bool:
        is_owner = call.mode in ("write", "read")
        return seat in self.claims and not (
            is_owner and self.claims[seat].has_lapsed_by < call.began
        )

    def is_held_by(self, seat: int, buyer: str) -> bool:
        claim = self.claims.get(seat)
        return claim is not None and (claim.state, claim.buyer) == ("held", buyer)

    def sold(self) -> dict[int, str]:
        return {seat: claim.buyer for seat, claim in self.claims.items() if claim.state == "sold"}

    def hold(self, call: Call, answer: Send) -> bool:
        seats, ttl = call.args["seats"], call.args["ttl_ms"] / 1000
        if answer.status != 200:
            return answer.outcome == "taken" and any(self.may_be_claimed(s, call) for s in seats)
        were_free = all(self.may_be_free(seat, answer) for seat in seats)
        window = call.began + ttl - self.clock_error_s, answer.answered + ttl + LAPSES_WITHIN_S
        self.claims |= {seat: Claim("held", call.args["buyer"], *window) for seat in seats}
        return were_free

    def end_hold(self, call: Call, answer: Send) -> bool:
        seats, buyer = call.args["seats"], call.args["buyer"]
        were_held = all(self.is_held_by(seat, buyer) for seat in seats)
        if answer.status != 200:
            may_have_lapsed = not were_held or self.may_be_free(seats[0], answer)
            return answer.outcome == "not_held" and may_have_lapsed
        were_live = were_held and self.may_be_claimed(seats[0], call)
        for seat in seats:
            self.claims.pop(seat, None)
            if call.method == "buy":
                self.claims[seat] = Claim("sold", buyer)
        return were_live

    def seat(self, call: Call, answer: Send) -> bool:
        seat = call.args["seat"]
        if answer.outcome["state"] == "free":
            was_due = self.may_be_free(seat, answer)
            self.claims.pop(seat, None)
            return was_due
        if not self.may_be_claimed(seat, call):
            return False
        claim = self.claims[seat]
        return bool(answer.outcome == {"state": claim.state, "buyer": claim.buyer})

    def accepts(self, call: Call, answer: Send) -> bool:
        match call.method:
            case "hold":
                return self.hold(call, answer)
            case "buy" | "release":
                return self.end_hold(call, answer)
            case "seat":
                return self.seat(call, answer)
            case "counts":
                counts = answer.outcome
                return bool(
                    counts["sold"] == len(self.sold()) and sum(counts.values()) == HALL_SEATS
                )
            case "sold":
                return {sale["seat"]: sale["buyer"] for sale in answer.outcome} == self.sold()
        return answer.status == 200


def seats_replay(record: Record) -> Iterator[str]:
    """No seat is sold twice. Holds lapse neither early nor over 2 s late, and purchases never."""
    hall = Hall(record.clock_error_s)
    for call, answer in record.answered(HALL)[HALL]:
        if not hall.accepts(call, answer):
            yield f"impossible: {call}"
    if held := record.final[f"{HALL}/counts"]["result"]["held"]:
        yield f"{held} holds never lapsed"


def order_of(payment: Payment) -> str:
    return f"checkout/{payment.reference.split('/')[0]}"


def orders_add_up(record: Record) -> Iterator[str]:
    """Each charge ends in one sale or one refund, and the cart hears of each sale once."""
    return unbalanced(record, [call for call in record.calls if call.method == "start"])


def unbalanced(record: Record, starts: list[Call]) -> Iterator[str]:
    sold = {s["seat"]: s["buyer"] for s in record.final[f"{SALE_HALL}/sold"]["result"]}
    tickets = Counter(
        (path.split("/")[1], *ticket["seats"])
        for path, body in record.final.items()
        if path.endswith("/tickets")
        for ticket in body["result"]
    )
    charges, refunded = defaultdict(set), set()
    for payment in record.payments:
        if payment.path == "/refunds":
            refunded.add(order_of(payment))
        elif payment.approved:
            charges[order_of(payment)].add(payment.key)
    for call in starts:
        order, [seat] = call.target, call.args["seats"]
        stage = record.final[f"{order}/status"]["result"]["stage"]
        kept = 0 if order in refunded else len(charges[order])
        facts = [int(sold.get(seat) == str(seat)), tickets[call.args["cart"], seat], kept]
        if len(charges[order]) > 1:
            yield f"{order} was charged under each of {charges[order]}"
        elif facts != [int(stage == "sold")] * 3:
            yield f"{order} is {stage}, with seats, tickets and charges kept {facts}"


def orders_end(record: Record) -> Iterator[str]:
    """No work is dropped: every order ends as sold, failed or refunded."""
    for path, body in record.final.items():
        if path.startswith("checkout/") and is_open(body["result"]):
            yield f"{path} stayed {body['result']}"


def effects_keep_their_keys(record: Record) -> Iterator[str]:
    """Every attempt at an effect has one key, which no other effect has."""
    effects: dict[str, tuple[str, str]] = {}
    charges: dict[str, str] = {}
    for payment in record.payments:
        effect = payment.path, payment.reference
        if effects.setdefault(payment.key, effect) != effect:
            yield f"{effects[payment.key]} had the key of {payment}"
        # An order may need several refunds, but has one charge.
        order, is_charge = order_of(payment), payment.path == "/charges"
        if is_charge and charges.setdefault(order, payment.key) != payment.key:
            yield f"{charges[order]} came before {payment}"


def orders_hear_the_truth(record: Record) -> Iterator[str]:
    """A message arrives and sees earlier writes, and an effect's result is the one it was given."""
    answers = {(order_of(paid), paid.path, paid.approved) for paid in record.payments}
    for order in (call.target for call in record.calls if call.method == "start"):
        status = record.final[f"{order}/status"]["result"]
        # Every buyer is admitted and holds their seat, so only the payment server can fail one.
        was_declined = status.get("reason") == "declined" and (order, "/charges", False) in answers
        if status["stage"] == "failed" and not was_declined:
            yield f"{order} is {status}, though its card was not declined"
        if status["stage"] == "refunded" and (order, "/refunds", True) not in answers:
            yield f"{order} is {status}, though no refund was asked for"
    if held := record.final[f"{SALE_HALL}/counts"]["result"]["held"]:
        yield f"{held} seats are still held for orders that have ended"
