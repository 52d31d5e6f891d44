"""Five nodes get three times what they can serve, and lose their busiest site midway.

The nodes share the first core that this script may use, so that a small machine can fill them.
The load comes from the other cores.
"""

import json
import os
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from local_cluster import ROOT, LocalCluster, Node, Stuck, fresh_cluster

CALM_RATE = 1000
# Far more than one core serves. Clients hold the surplus back, so the answers show the capacity.
PROBE_RATE, PROBE_S = 50_000, 5
OVERLOAD = 3
# Each keeps 50,000 requests in flight at most, and refused ones wait there for their retries.
THREADS = 6
# The calm, the surge and the recovery each take this long.
PHASE_S = 12
SETUP_S = 10
RECOVERY_S = 1
# A second is normal if all its requests are answered, and its p99 is within this factor of the
# worst before the surge, or under the floor.
NORMAL_FACTOR, NORMAL_FLOOR_MS = 2, 50


@contextmanager
def cluster_on_one_core() -> Iterator[LocalCluster]:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) == 1:
        raise Stuck("the drill needs two cores or more")
    os.sched_setaffinity(0, cores[:1])
    try:
        with fresh_cluster("--topology", ROOT / "topologies/one-metro.json") as cluster:
            os.sched_setaffinity(0, cores[1:])
            yield cluster
    finally:
        os.sched_setaffinity(0, cores)


def surge_options(rate: int, phase_s: int) -> list[str]:
    options = f"--rate {CALM_RATE} --surge-rate {rate} --seconds {3 * phase_s} --slow-links 0"
    return [*options.split(), "--rough", "--threads", str(THREADS), "--quiet"]


def measure_capacity() -> int:
    with cluster_on_one_core() as cluster:
        report = cluster.ask("bench surge", *surge_options(PROBE_RATE, PROBE_S), "--warmup", 1)
    surging = report["seconds"][PROBE_S : 2 * PROBE_S]
    answers = [second["answers"] for second in surging]
    if 2 * statistics.median(answers) < max(answers):
        raise Stuck(f"the cluster collapsed while its capacity was measured: {answers}")
    return int(statistics.median(answers))


def counter(node: Node, name: str) -> int:
    lines = (node.ask("/metrics") or "").splitlines()
    for line in lines:
        if line.startswith(f"roost_{name}_total "):
            return int(float(line.split()[1]))
    raise Stuck(f"{node.name} does not report its {name}")


def elections(nodes: list[Node]) -> int:
    return sum(counter(node, "elections") for node in nodes)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def seconds_until_normal(seconds: list[dict[str, Any]]) -> int:
    """From the surge's end until the last second that was not normal. JSON's null is infinite."""
    worst_ms = max(second["p99_ms"] or 0 for second in seconds[:PHASE_S])
    limit_ms = max(NORMAL_FACTOR * worst_ms, NORMAL_FLOOR_MS)
    after = enumerate(seconds[2 * PHASE_S :], start=1)
    return max((n for n, it in after if it["max_ms"] is None or it["p99_ms"] > limit_ms), default=0)


def surge(capacity: int | None, holds_back: bool) -> dict[str, Any]:
    capacity = capacity or measure_capacity()
    with cluster_on_one_core() as cluster:
        start = int(time.time()) + SETUP_S
        options = surge_options(OVERLOAD * capacity, PHASE_S)
        options += [] if holds_back else ["--plain-clients"]
        bench = cluster.spawn(
            cluster.command("bench surge", *options, "--start-at", start, "--json")
        )
        sleep_until(start + PHASE_S - 1)
        in_calm = elections(cluster.nodes)
        sleep_until(start + 1.5 * PHASE_S - 1)
        by_load = elections(cluster.nodes) - in_calm
        *survivors, victim = sorted(cluster.nodes, key=lambda node: counter(node, "turns"))
        before_kill = elections(survivors)
        sleep_until(start + 1.5 * PHASE_S)
        cluster.kill([victim])
        killed_s = time.time() - start
        report = json.loads(bench.communicate()[0])
        after_kill = elections(survivors) - before_kill
    seconds = report["seconds"]
    normal_s = seconds_until_normal(seconds)
    return {
        "capacity": capacity,
        "killed_at_s": round(killed_s, 1),
        "elections": {"by_load_alone": by_load, "after_the_kill": after_kill},
        "unanswered": report["unanswered"],
        "unsent": report["unsent"],
        "sent_late_p99_ms": report["send_delay"]["p99_ms"],
        "troubles": report["troubles"]["counts"],
        "answers_each_second": [second["answers"] for second in seconds],
        "p99_ms_each_second": [second["p99_ms"] and round(second["p99_ms"]) for second in seconds],
        "seconds_until_normal": normal_s,
        "answers_were_right": report["passed"],
        "passed": report["passed"] and by_load == 0 and normal_s <= RECOVERY_S,
    }
