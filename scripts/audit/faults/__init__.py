"""The faults, and their order.

Each starts from a healthy cluster, and stays within what Roost says it survives.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

from record import Span, now

from . import clocks, disks, membership, network, overload, processes
from .stage import Stage

Fault = Callable[[Stage], None]
S = TypeVar("S", bound=Stage)


@dataclass
class Menu:
    repeatable: list[Fault]
    first: list[Fault] = field(default_factory=list)
    """These need the sites to be those of the topology."""
    lasting: list[Fault] = field(default_factory=list)

    def one_of_each(self, stage: Stage) -> list[Fault]:
        plan = stage.dice.sample(self.repeatable, len(self.repeatable))
        for fault in self.lasting:
            plan.insert(stage.dice.randint(len(plan) // 2, len(plan)), fault)
        return self.first + plan

    def named(self, names: list[str]) -> list[Fault]:
        faults = {fault.__name__: fault for fault in self.first + self.repeatable + self.lasting}
        if set(names) - faults.keys():
            raise SystemExit(f"this part's faults are {', '.join(faults)}")
        return [faults[name] for name in names]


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
    overload.crowd_one_gateway,
]
FAILURES = Menu(
    REPEATABLE,
    first=[membership.lose_a_confined_copy],
    lasting=[membership.add_a_site, membership.remove_a_site, membership.declare_lost],
)
UPGRADE = Menu([processes.kill_two, disks.empty_disks, processes.drain], first=[processes.upgrade])
WRONG_CLOCKS = Menu(
    [
        clocks.step_by_a_fraction,
        clocks.step_by_seconds,
        clocks.step_by_hours,
        clocks.step_by_a_month,
        clocks.step_every_clock,
        clocks.start_with_a_fast_clock,
        clocks.fail_over_to_wrong_clocks,
        clocks.cut_off_a_fast_clock,
    ]
)


def inflict(stage: S, fault: Callable[[S], None]) -> None:
    span, stage.hit = Span(fault.__name__, now(), now()), []
    stage.record.faults.append(span)
    try:
        fault(stage)
        stage.cluster.settle()
    finally:
        span.ended, span.what = now(), " ".join([span.what, *stage.hit])
        print(f"{span.began:6.1f} to {span.ended:5.1f} s  {span.what}", flush=True)


def inflict_all(stage: Stage, menu: Menu, deadline: float, only: list[str]) -> None:
    """One of each fault, or only those named, and then more at random until the deadline."""
    plan = menu.named(only) or menu.one_of_each(stage)
    while plan:
        inflict(stage, plan.pop(0))
        time.sleep(stage.dice.uniform(0, 1))
        if not plan and now() < deadline:
            plan = [stage.dice.choice(menu.repeatable)]
