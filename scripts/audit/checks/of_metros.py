"""The promises about limping nodes and the copies that regions hold."""

from collections.abc import Iterator
from dataclasses import replace
from math import inf
from statistics import quantiles

from parts.metros import SHARED_LOGS, Limp, MetrosRecord
from record import Mode, Span

from . import order, state, timing
from .forging import Checks
from .of_faults import borrowed

OCEAN_S = 0.06
"""Less than any round trip between New York and London."""


def durations(record: MetrosRecord, span: Span, targets: list[str], mode: Mode) -> list[float]:
    """Of the calls that began within the span. One that was never answered took for ever."""
    calls = (call for call in record.calls if call.target in targets and call.mode == mode)
    return [
        record.elapsed(call.began, call.answer.answered) if call.answer else inf
        for call in calls
        if span.began <= call.began <= span.ended
    ]


def limping_nodes_hand_over(record: MetrosRecord) -> Iterator[str]:
    """A node that keeps pausing leads nothing, and `roost status` calls it `limping`."""
    return (str(limp) for limp in record.limps if limp.leads or limp.state != "limping")


def regions_answer_far_reads(record: MetrosRecord) -> Iterator[str]:
    """Nine in ten snapshot reads of shared objects stay on their continent, some by a holder."""
    took = durations(record, record.calm, SHARED_LOGS, "snapshot")
    if (p90 := quantiles(took, n=10)[-1]) > OCEAN_S or not record.reads_at_holders:
        yield f"the p90 was {p90:.3f} s, and holders answered {record.reads_at_holders:.0f}"


def answers_delayed(record: MetrosRecord) -> MetrosRecord:
    calls = [
        replace(call, sends=[replace(s, answered=s.answered + OCEAN_S) for s in call.sends])
        for call in record.calls
    ]
    return replace(record, calls=calls, stalls=[])


CHECKS: Checks[MetrosRecord] = {
    limping_nodes_hand_over: [
        lambda r: replace(r, limps=[Limp("nyc1-0", "limping", 1)]),
        lambda r: replace(r, limps=[Limp("nyc1-0", "up", 0)]),
    ],
    regions_answer_far_reads: [answers_delayed, lambda r: replace(r, reads_at_holders=0)],
    **borrowed(
        state.writes_survive,
        state.writes_apply_once,
        state.not_applied_is_true,
        state.reads_show_durable_state,
        order.real_time_order,
        order.one_history,
        order.fresh_snapshots,
        order.sessions_never_go_back,
        order.keys_repeat_answers,
        timing.objects_recover,
        timing.errors_are_retryable,
        timing.gateways_answer,
    ),
}
