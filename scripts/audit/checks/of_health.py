"""The promises that `/healthz`, `status`, `drain`, `inspect` and the metrics tell the truth."""

import json
from collections.abc import Iterator
from dataclasses import replace

from parts.health import NOTICED_WITHIN_S, HealthRecord, Trouble
from record import Command, Json

from . import order, state, timing
from .forging import LATER, Checks, Forgery, commands_flipped
from .of_faults import borrowed

INSPECT_ENDS_WITHIN_S = 10


def during(record: HealthRecord, verb: str, trouble: Trouble) -> list[Command]:
    commands = (command for command in record.commands if command.verb == verb)
    return [command for command in commands if trouble.began < command.began < trouble.ended]


def stranded_nodes_say_so(record: HealthRecord) -> Iterator[str]:
    """`/healthz` is never 200 on a node whose shards cannot commit."""
    for trouble in record.troubles:
        for probe in record.probes:
            is_during = trouble.began + NOTICED_WITHIN_S < probe.sent < trouble.ended
            is_during &= probe.answered < trouble.ended
            if is_during and probe.node in trouble.stranded and probe.status == 200:
                yield f"{trouble.what} since {trouble.began:.3f}: {probe}"


def status_tells_the_truth(record: HealthRecord) -> Iterator[str]:
    """`roost status` is not healthy while a node is out, and counts only shards that can commit."""
    for trouble in record.troubles:
        for command in during(record, "status", trouble):
            status = json.loads(command.output) if command.succeeded else None
            if not status or status["healthy"]:
                yield f"{trouble.what}: {command}"
            elif status["shards_serving"] != status["shards"] * (len(trouble.out) < 3):
                yield f"{trouble.what}: {status['shards_serving']} shards serve, says {command}"


def drains_stop_no_shard(record: HealthRecord) -> Iterator[str]:
    """`roost drain` fails if stopping the node would stop a shard."""
    for trouble in record.troubles:
        allowed = [command for command in during(record, "drain", trouble) if command.succeeded]
        if allowed and len(trouble.out) + len(allowed) > 2:
            yield f"{trouble.what}: {', '.join(map(str, allowed))}"


def inspect_ends(record: HealthRecord) -> Iterator[str]:
    """`roost inspect` does not hang on a shard that waits."""
    for command in record.commands:
        is_slow = record.elapsed(command.began, command.ended) > INSPECT_ENDS_WITHIN_S
        if command.verb == "inspect" and is_slow:
            yield str(command)


def probes_are_not_calls(record: HealthRecord) -> Iterator[str]:
    """A failed health probe is not counted as a failed call."""
    for node, (asked, counted) in record.counted_503s.items():
        sends = (send for _, send in timing.exchanges(record) if send.sent < asked)
        given = sum((send.node, send.status) == (node, 503) for send in sends)
        # `roost inspect` has been refused too, and may have tried again.
        if counted > given + INSPECT_ENDS_WITHIN_S:
            yield f"{node} counted {counted} replies of 503, and its clients got {given}"


def watches_open_in_a_cut(record: HealthRecord) -> Iterator[str]:
    """A watch that opens on a cut-off gateway gets 200, since a browser gives up on all else."""
    return (str(opening) for opening in record.openings if opening.status != 200)


def status_saying(**claims: Json) -> Forgery[HealthRecord]:
    def forge(record: HealthRecord) -> HealthRecord:
        statuses = (command for command in record.commands if command.verb == "status")
        forged = [replace(c, output=json.dumps(json.loads(c.output) | claims)) for c in statuses]
        return replace(record, commands=forged)

    return forge


CHECKS: Checks[HealthRecord] = {
    stranded_nodes_say_so: [
        lambda r: replace(r, probes=[replace(p, status=200) for p in r.probes])
    ],
    status_tells_the_truth: [status_saying(healthy=True), status_saying(shards_serving=20)],
    drains_stop_no_shard: [commands_flipped("drain")],
    inspect_ends: [lambda r: replace(r, commands=[replace(c, ended=LATER) for c in r.commands])],
    probes_are_not_calls: [
        lambda r: replace(r, counted_503s={n: (at, 500) for n, (at, _) in r.counted_503s.items()})
    ],
    watches_open_in_a_cut: [
        lambda r: replace(r, openings=[replace(it, status=503) for it in r.openings])
    ],
    **borrowed(
        state.writes_survive,
        state.writes_apply_once,
        state.not_applied_is_true,
        order.real_time_order,
        timing.objects_recover,
        timing.gateways_answer,
        timing.nodes_stop,
    ),
}
