"""The promise that a deploy may delay work, but never drops it, erases data or misreads it."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace

from parts.deploys import DeployRecord
from record import NO_ANSWER, Call, Json, Send

from . import order, timing
from .forging import LATER, Checks, Forgery, adding, answering, ending_with, first

HALL, TILL, LEDGER, ARCHIVE = "hall/nyc1", "till/nyc1", "ledger/nyc1", "archive/nyc1"


def expected_of(call: Call, answer: Send, tickets: dict[int, Json]) -> Json:
    """Applies the call to a model of a hall, and gives its result or its refusal."""
    if call.method == "tickets":
        return [[seat, ticket] for seat, ticket in sorted(tickets.items())]
    ticket = tickets.get(call.args["seat"])
    if call.method == "sell":
        tickets.setdefault(call.args["seat"], {"holder": call.args["holder"], "scanned": None})
        return "taken" if ticket else None
    if not ticket:
        return "unsold"
    if call.method == "transfer":
        earlier, ticket["holder"] = ticket["holder"], call.args["holder"]
        return earlier
    if answer.outcome == "no_scanners":
        return "no_scanners"
    was_scanned, ticket["scanned"] = ticket["scanned"], True
    return "used" if was_scanned else None


def tickets_replay(record: DeployRecord) -> Iterator[str]:
    """Deploys: nothing is erased or misread, so no seat is sold twice and no ticket used twice."""
    for pairs in record.answered("hall/").values():
        tickets: dict[int, Json] = {}
        for call, answer in pairs:
            if (expected := expected_of(call, answer, tickets)) != answer.outcome:
                yield f"expected {str(expected)[:80]}: {call}"


def payments(record: DeployRecord) -> Iterator[tuple[str, str, Json]]:
    """The till, the books and the receipt of each."""
    for call in record.calls:
        if call.method == "pay" and (answer := call.answer):
            yield call.args["till"], call.args["books"], answer.outcome


def entries(record: DeployRecord) -> Iterator[tuple[str, str, int]]:
    """The receiver, the till and the number of each message that ran, in order."""
    for path, body in record.final.items():
        if path.endswith("/entries"):
            yield from ((path.removesuffix("/entries"), till, n) for till, n in body["result"])


def messages_run_once(record: DeployRecord) -> Iterator[str]:
    """Deploys: a message runs once, though a build lacked its class or argument, or panicked."""
    sent = Counter[tuple[str, str, int]]()
    for till, books, receipt in payments(record):
        sent[f"ledger/{books}", till, receipt["number"]] += 1
        sent[f"archive/{books}", till, receipt["number"]] += receipt["archived"]
    ran = Counter(entries(record))
    yield from (f"never ran: {message}" for message in sent - ran)
    yield from (f"ran once too often: {message}" for message in ran - sent)


def messages_keep_their_order(record: DeployRecord) -> Iterator[str]:
    """Deploys: messages between two objects run in order, also when some had to wait."""
    last = defaultdict[tuple[str, str], int](lambda: -1)
    for receiver, till, number in entries(record):
        if number < last[receiver, till]:
            yield f"{receiver} ran {number} of {till} after {last[receiver, till]}"
        last[receiver, till] = number


def senders_hear_the_truth(record: DeployRecord) -> Iterator[str]:
    """Deploys: a sender hears once of each message, and of a failure only if it never runs."""
    ran = {(till, n) for receiver, till, n in entries(record) if receiver.startswith("ledger/")}
    heard = defaultdict(list)
    for path, body in record.final.items():
        if path.endswith("/answers"):
            for number, succeeded in body["result"]:
                heard[path.split("/")[1], number].append(succeeded)
    for till, _, receipt in payments(record):
        message = till, receipt["number"]
        if heard[message] != [message in ran]:
            yield f"{message} ran: {message in ran}, and its sender heard {heard[message]}"


def failed_messages_outlast_a_restore(record: DeployRecord) -> Iterator[str]:
    """Restore: messages that were under way or had failed run once, in order, and are answered."""
    calls = record.paid_in_the_file + record.restored.calls
    restored = DeployRecord(calls=calls, final=record.restored.final)
    for check in messages_run_once, messages_keep_their_order, senders_hear_the_truth:
        yield from check(restored)


def failures_are_listed(record: DeployRecord) -> Iterator[str]:
    """Deploys: the messages at which a bad build panicked are on the cluster's list of failures."""
    if "ledger" not in str(record.failures_listed):
        yield f"the list was {str(record.failures_listed)[:200]}"


def clients_get_no_final_error(record: DeployRecord) -> Iterator[str]:
    """Deploys: a sound call is served or told to try again, whatever binary a node was given."""
    for name, send in timing.exchanges(record):
        if not send.is_definite and send.status not in (NO_ANSWER, 429, 503):
            yield f"{name}: {send}"


def waiting_calls_are_served(record: DeployRecord) -> Iterator[str]:
    """Deploys: an old build puts off a write to a scanned ticket, and a later build then takes it."""
    if not record.waiting:
        yield "no transfer waited for a build with scanners"
    for call in record.waiting:
        if not call.answer:
            yield f"it waited, and was not served: {call}"


def allowed_changes_deploy(record: DeployRecord) -> Iterator[str]:
    """Deploys: a change that the manual allows rolls out node by node, and back."""
    for it in record.deployments:
        if it.is_fit and not it.became_healthy:
            yield f"{it.build} on {it.node} at {it.began:.3f} logged {it.log[-400:]!r}"


def unfit_builds_are_refused(record: DeployRecord) -> Iterator[str]:
    """Deploys: a misreading build, the wrong binary or an older schema is refused, with the cause."""
    for it in record.deployments:
        cause = "tickets" if it.build == "misreading" else "hall"
        if not it.is_fit and (it.became_healthy or it.status["healthy"] or cause not in it.log):
            yield f"{it.build} on {it.node}: healthy {it.became_healthy}, and {it.log[-300:]!r}"


def status_shows_builds(record: DeployRecord) -> Iterator[str]:
    """Deploys: `roost status` tells the nodes' builds apart."""
    for it in record.deployments:
        nodes = [node for node in it.status["nodes"] if node["state"] == "up"]
        pairs = {(it.running[node["name"]], str(node.get("build"))) for node in nodes}
        if any(len(set(side)) != len(pairs) for side in zip(*pairs)):
            yield f"at {it.began:.3f} the builds were shown as {sorted(pairs)}"


def done_again(method: str) -> Forgery[DeployRecord]:
    def forge(record: DeployRecord) -> DeployRecord:
        call, _ = first(record, HALL, method)
        return answering(record, call, None, 2**60)

    return forge


def listing(path: str, change: Callable[[Json], Json]) -> Forgery[DeployRecord]:
    return lambda record: ending_with(record, path, change)


def restored_with(change: Callable[[Json], Json]) -> Forgery[DeployRecord]:
    return lambda r: replace(r, restored=ending_with(r.restored, f"{LEDGER}/entries", change))


def deployments_with(**changes: Json) -> Forgery[DeployRecord]:
    return lambda r: replace(r, deployments=[replace(it, **changes) for it in r.deployments])


def one_build_shown(record: DeployRecord) -> DeployRecord:
    nodes = [node | {"build": "0.1.0"} for node in record.deployments[0].status["nodes"]]
    return deployments_with(status={"nodes": nodes})(record)


NOT_FOUND = Send("nyc1-0", LATER, LATER, 404, {"code": "no_such_class"})
CHECKS: Checks[DeployRecord] = {
    tickets_replay: [done_again("sell"), done_again("scan")],
    messages_run_once: [
        listing(f"{LEDGER}/entries", lambda entries: entries[1:]),
        listing(f"{ARCHIVE}/entries", lambda entries: entries[1:]),
        listing(f"{LEDGER}/entries", lambda entries: entries + entries[-1:]),
    ],
    messages_keep_their_order: [
        listing(f"{LEDGER}/entries", lambda entries: entries[::-1]),
        listing(f"{ARCHIVE}/entries", lambda entries: entries[::-1]),
    ],
    senders_hear_the_truth: [
        listing(f"{TILL}/answers", lambda answers: answers[1:]),
        listing(f"{TILL}/answers", lambda answers: [[answers[0][0], False], *answers[1:]]),
    ],
    failed_messages_outlast_a_restore: [
        restored_with(lambda entries: entries[1:]),
        restored_with(lambda entries: entries + entries[-1:]),
        restored_with(lambda entries: entries[::-1]),
    ],
    failures_are_listed: [lambda r: replace(r, failures_listed=[])],
    clients_get_no_final_error: [lambda r: adding(r, Call(HALL, "sell", {}, "write"), NOT_FOUND)],
    waiting_calls_are_served: [
        lambda r: replace(r, waiting=[]),
        lambda r: replace(r, waiting=[replace(call, sends=call.sends[:1]) for call in r.waiting]),
    ],
    allowed_changes_deploy: [deployments_with(became_healthy=False)],
    unfit_builds_are_refused: [deployments_with(became_healthy=True), deployments_with(log="")],
    status_shows_builds: [one_build_shown],
    order.one_history: [lambda r: adding(r, *first(r, HALL, "sell"))],
}
