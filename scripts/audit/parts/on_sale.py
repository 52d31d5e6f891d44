"""The whole shop under load, while nodes, disks, links or clocks fail or Roost is upgraded."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import aftermath
import client
import faults
import payments
from cluster import Cluster
from lab import Lab
from local_cluster import ROOST, Node, Stuck, until
from record import Call, Record, Span, now
from run import Run
from users import User

WRONG_CLOCKS_SHIFT_S = 0.25
HOUR_S, LATE_HOLD_S, CLOCKS_AGREE_WITHIN_S = 3600, 2, 2


def perform(lab: Lab, record: Record, menu: faults.Menu, binary: str = ROOST) -> Cluster:
    options = lab.options
    payment_url = payments.serve(record, options.seed)
    cluster = lab.found(record, lab.world(options.sites), payment_url, binary)
    Run(cluster, options.seed).perform(menu, options.seconds, options.only)
    return cluster


def under_faults(lab: Lab, record: Record) -> None:
    perform(lab, record, faults.FAILURES)


def across_an_upgrade(lab: Lab, record: Record) -> None:
    assert lab.options.released
    client.quotes_keys = False
    perform(lab, record, faults.UPGRADE, lab.options.released)


def under_wrong_clocks(lab: Lab, record: Record) -> None:
    record.clock_error_s = WRONG_CLOCKS_SHIFT_S
    cluster = perform(lab, record, faults.WRONG_CLOCKS)
    set_every_clock_wrong(cluster)
    aftermath.reuse_keys(cluster, lab.dice)


def set_every_clock_wrong(cluster: Cluster) -> None:
    """An operator has the cluster follow them, there and back, which leaves some objects ahead."""

    def open_a_hall(node: Node) -> None:
        User(cluster, node, [], node.name).write(f"seatmap/ahead-{node.name}", "create", seats=1)

    def hold_a_seat(node: Node) -> None:
        user, hall, began = User(cluster, node, [], node.name), f"seatmap/ahead-{node.name}", now()
        user.write(hall, "hold", buyer="late", seats=[0], ttl_ms=LATE_HOLD_S * 1000)

        def has_lapsed() -> bool:
            return not user.insist(Call(hall, "counts", {}, "read")).outcome["held"]

        with suppress(Stuck):
            until("the hold lapses", has_lapsed, patience_s=10)
        cluster.record.holds_ahead.append(Span(hall, began, now()))

    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        for offset_s, jump_s, act in (HOUR_S, HOUR_S, open_a_hall), (0, -HOUR_S, hold_a_seat):
            cluster.shift_clocks(cluster.nodes, offset_s)
            time.sleep(CLOCKS_AGREE_WITHIN_S)
            cluster.run("accept-time", f"--by-seconds={jump_s}")
            list(pool.map(act, cluster.nodes))
