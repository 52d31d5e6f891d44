"""Wall clocks that are wrong, on the node that owns everything that keeps time."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count

from cluster import metric
from local_cluster import Node
from record import Call
from targets import CART_IDS, DOOR, HALL, HALL_SEATS, PANTRY, SALE_HALL, SALE_QUEUE
from users import User, unique

from .stage import Stage

FRACTION, SECONDS, HOURS, MONTH = 0.24, 8, 3 * 3600, 31 * 86_400
TIMEKEEPERS = [HALL, DOOR, PANTRY, SALE_HALL, SALE_QUEUE, *(f"cart/{id}" for id in CART_IDS)]
HOLD_MS = 2000
_seats = count(HALL_SEATS - 1, -1)


def gather_timekeepers(stage: Stage, site: str, option: str) -> None:
    list(stage.pool.map(lambda it: stage.cluster.move(it, site, option), TIMEKEEPERS))


@contextmanager
def keeping_time(stage: Stage, site: list[Node]) -> Iterator[None]:
    """Meanwhile the site owns the timekeepers, and its users hold seats, watch them and buy.

    They go on until a hold that was taken at the very end should have lapsed.
    """
    held: list[int] = []

    def act(user: User) -> None:
        held.append(seat := next(_seats))
        user.write(HALL, "hold", buyer=unique("buyer"), seats=[seat], ttl_ms=HOLD_MS)
        for earlier in user.dice.choices(held, k=6):
            user.send(Call(HALL, "seat", {"seat": earlier}, "read"))
        user.send(Call(DOOR, "progress", {}, "read"))
        user.check_out()
        time.sleep(0.1)

    gather_timekeepers(stage, site[0].site, "--pin")
    with stage.repeating(act, site * 2):
        time.sleep(0.5)
        yield
        time.sleep(HOLD_MS / 1000)
    gather_timekeepers(stage, site[0].site, "--unpin")


@contextmanager
def wrong(stage: Stage, nodes: list[Node], offset_s: float) -> Iterator[None]:
    stage.hit.append(f"{offset_s:+} s")
    stage.cluster.shift_clocks(nodes, offset_s)
    yield
    for node in nodes:
        stage.record.skews.append((node.name, offset_s, metric(node, "roost_clock_skew_seconds")))
    stage.cluster.shift_clocks(nodes, 0)


def step_both_ways(stage: Stage, offset_s: float) -> None:
    site = stage.one_site()
    with keeping_time(stage, site):
        for sign in stage.dice.sample([1, -1], 2):
            with wrong(stage, site[:1], sign * offset_s):
                time.sleep(3)
            time.sleep(0.5)


def step_by_a_fraction(stage: Stage) -> None:
    """Each step is within the leeway of a timer, and the swing from one to the other is not."""
    step_both_ways(stage, FRACTION)


def step_by_seconds(stage: Stage) -> None:
    step_both_ways(stage, SECONDS)


def step_by_hours(stage: Stage) -> None:
    step_both_ways(stage, HOURS)


def step_by_a_month(stage: Stage) -> None:
    step_both_ways(stage, MONTH)


def step_every_clock(stage: Stage) -> None:
    """A time server fails, one way and then the other, and no operator believes it."""
    with keeping_time(stage, stage.one_site()):
        for sign in stage.dice.sample([1, -1], 2):
            with wrong(stage, stage.cluster.nodes, sign * MONTH):
                time.sleep(3)
            time.sleep(0.5)


def start_with_a_fast_clock(stage: Stage) -> None:
    """The node has no memory of the right time, and takes its shards back."""
    site = stage.one_site()
    with keeping_time(stage, site), wrong(stage, site[:1], MONTH):
        stage.cluster.restart(site[:1])
        stage.cluster.settle()
        time.sleep(3)


def fail_over_to_wrong_clocks(stage: Stage) -> None:
    """Two of the owner's four successors are wrong, one each way, so they lead half its shards."""
    site, fast, slow = stage.neighbours(3)
    with (
        keeping_time(stage, site),
        wrong(stage, fast[:1], MONTH),
        wrong(stage, slow[:1], -HOURS),
        stage.cluster.pausing(site),
    ):
        stage.ride_out(site)
        time.sleep(2)


def cut_off_a_fast_clock(stage: Stage) -> None:
    """The clock steps while its node has no other to judge it by, and is still wrong afterwards."""
    site = stage.one_site()
    with keeping_time(stage, site):
        stage.cluster.cut_off(site)
        with wrong(stage, site[:1], MONTH):
            stage.ride_out(site)
            stage.cluster.heal()
            time.sleep(3)
