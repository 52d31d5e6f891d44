"""The promises about a shard that is written fast while it is copied."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

from parts.repair import Repair, RepairRecord

from . import crowd
from .forging import Checks, commands_flipped, crowd_of
from .timing import BOUND_S


def lost_copies_are_rebuilt(record: RepairRecord) -> Iterator[str]:
    """Durable: a shard regains five copies, and an emptied node its health, however busy."""
    for repair in record.repairs:
        if not repair.is_healthy or len(set(repair.copies) - set(repair.lost)) < 5:
            yield str(repair)


def writers_go_on(record: RepairRecord) -> Iterator[str]:
    """A move or a repair may slow the writers, but stops them for no longer than a failover."""
    for earlier, later in pairwise(sorted([*record.written, record.repairs[-1].ended])):
        if record.elapsed(earlier, later) > BOUND_S:
            yield f"no append succeeded from {earlier:.3f} to {later:.3f}"


def busy_objects_move(record: RepairRecord) -> Iterator[str]:
    """`roost move` moves a large object that is being written."""
    return (str(command) for command in record.commands if not command.succeeded)


FIVE = ["a", "b", "c", "d", "e"]
CHECKS: Checks[RepairRecord] = {
    lost_copies_are_rebuilt: [
        lambda r: replace(r, repairs=[Repair(["a"], 0, 1, FIVE, is_healthy=True)]),
        lambda r: replace(r, repairs=[Repair([], 0, 1, FIVE, is_healthy=False)]),
    ],
    writers_go_on: [lambda r: replace(r, written=r.written[:1])],
    busy_objects_move: [commands_flipped("move")],
    crowd.crowds_are_kept: [lambda r: replace(r, crowds=[replace(r.crowds[0], kept=[])])],
    crowd.crowds_are_answered: [crowd_of([("a", 0, 5.1)], ["a"])],
}
