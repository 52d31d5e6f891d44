"""The faults, and their order.

Each starts from a healthy cluster, and stays within what Roost says it survives.
"""

import time
from collections.abc import Callable

from record import Span, now

from . import disks, membership, network, overload, processes
from .stage import Stage

Fault = Callable[[Stage], None]

REPEATABLE: list[Fault] = [
    processes.kill_two,
    processes.pause_two,
    network.cut_off,
    network.mute,
    network.deafen,
    network.split_regions,
    network.slow_links,
    processes.drain,
    processes.kill_all,
    disks.empty_disks,
    disks.old_disks,
    disks.damaged_disks,
    disks.outvote_the_owner,
    disks.kill_all_with_bad_disks,
    membership.outlast_repair,
    processes.storm,
    network.outlive_leases,
    overload.kill_a_crowded_owner,
    overload.pause_a_crowded_owner,
]
LASTING: list[Fault] = [membership.add_a_site, membership.remove_a_site, membership.declare_lost]
FIRST: Fault = membership.lose_a_confined_copy
"""It needs the sites to be those of the topology."""
BY_NAME = {fault.__name__: fault for fault in [FIRST, *REPEATABLE, *LASTING]}


def shuffled(stage: Stage) -> list[Fault]:
    return stage.dice.sample(REPEATABLE, len(REPEATABLE))


def one_of_each(stage: Stage) -> list[Fault]:
    plan = shuffled(stage)
    for fault in LASTING:
        plan.insert(stage.dice.randint(len(plan) // 2, len(plan)), fault)
    return [FIRST, *plan]


def inflict(stage: Stage, fault: Fault) -> None:
    span, stage.hit = Span(fault.__name__, now(), now()), []
    stage.record.faults.append(span)
    try:
        fault(stage)
        stage.cluster.settle()
    finally:
        span.ended, span.what = now(), " ".join([span.what, *stage.hit])
        print(f"{span.began:6.1f} to {span.ended:5.1f} s  {span.what}", flush=True)


def inflict_all(stage: Stage, deadline: float, only: list[str]) -> None:
    """One of each fault, or only those named, and then more at random until the deadline."""
    plan = one_of_each(stage)
    if only:
        plan = [BY_NAME[name] for name in only]
    while plan:
        inflict(stage, plan.pop(0))
        time.sleep(stage.dice.uniform(0, 1))
        if not plan and now() < deadline:
            plan = shuffled(stage)[:1]
