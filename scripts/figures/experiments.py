"""Every run behind journal/figures-before-threads.md, and which of its figures are kept."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

Report = dict[str, Any]
Figures = dict[str, Any]


@dataclass(frozen=True)
class Experiment:
    arguments: str
    keep: Callable[[Report], Figures]
    # A file in topologies/, or `drawn-N` for N sites drawn afresh.
    world: str = "world-10"
    nodes_per_site: int = 1
    # The cores that all the nodes share, if not the whole machine's.
    cores: int | None = None


def p99(report: Report, kind: str) -> float | None:
    """None is infinite: over 1% got no answer."""
    ms: float | None = report["latency"][kind]["p99_ms"]
    return ms


def load(report: Report) -> Figures:
    return {
        "rate": report["rate"],
        "p50": report["latency"]["near_writes"]["p50_ms"],
        "p99": p99(report, "near_writes"),
        "per_core": report["costs"]["requests_per_core_second"],
        "packets": report["costs"]["packets_per_write"],
        "fsyncs": report["costs"]["fsyncs_per_write"],
    }


def headline(report: Report) -> Figures:
    return load(report) | {
        "p999": report["latency"]["near_writes"]["p999_ms"],
        "worst_second": report["worst_second"]["near_writes_p99_ms"],
        "refusals": p99(report, "near_refusals"),
        "reads": p99(report, "near_owner_reads"),
        "snapshots": p99(report, "snapshot_reads"),
        "best_path": p99(report, "near_writes_best_path"),
        "beyond": p99(report, "near_writes_beyond_path"),
        "far_beyond": p99(report, "far_beyond_path"),
        "first": p99(report, "first_writes_to_plain_ids"),
        "near": report["near_share"],
        "under_10": report["writes_under_10_ms_share"],
        "moves": report["owner_changes"]["per_object"],
        "elections": report["costs"]["elections"],
    }


def rough(report: Report) -> Figures:
    misses = report["over_10_ms"]
    return load(report) | {
        "refusals": p99(report, "near_refusals"),
        "reads": p99(report, "near_owner_reads"),
        **{
            f"avoidable {kind.removeprefix('near_')} %": shares["avoidable_in_four_hops"] * 100
            for kind, shares in misses.items()
        },
        "all_under_10": report["requests_under_10_ms_share"],
    }


def register(report: Report) -> Figures:
    return {
        "rate": report["rate"],
        "p50": report["latency"]["all"]["p50_ms"],
        "p99": p99(report, "all"),
        "writes": p99(report, "writes"),
        "per_core": report["costs"]["requests_per_core_second"],
    }


def findings(report: Report) -> Figures:
    return dict(report["findings"])


def groups(report: Report) -> Figures:
    near = {name: group["near_writes"]["p99_ms"] for name, group in report["groups"].items()}
    owner = report["costs"]["busiest_node_cpu_seconds"] / report["measured_seconds"]
    return {"rate": report["rate"], "busiest_cores": owner} | near | findings(report)


def aimed(report: Report) -> Figures:
    return {
        f"{name.split()[-1]} {key}": group["near_writes"][f"{key}_ms"]
        for name, group in report["groups"].items()
        for key in ("p99", "p999")
    }


def moves(report: Report) -> Figures:
    return {
        "moves": report["owner_changes"]["most_for_one_object"],
        "cut_over": report["findings"]["most ms beyond the path at a cut-over"],
        "otherwise": report["findings"]["most ms beyond the path otherwise"],
        "bystanders": report["groups"]["bystanders"]["near_writes"]["p99_ms"],
    }


def watchers(report: Report) -> Figures:
    delays = {name.split(", ")[-1]: ms for name, ms in report["findings"].items()}
    return delays | dict(report["troubles"]["counts"])


def far_reads(report: Report) -> Figures:
    return {"p99": p99(report, "snapshot_reads_overseas")} | findings(report)


def second_by_second(report: Report) -> Figures:
    return findings(report) | {
        name: [second["near_writes_p99_ms"] for second in group["seconds"]]
        for name, group in report["groups"].items()
    }


def surge(report: Report) -> Figures:
    costs = report["costs"]
    return findings(report) | {"mib": max(costs["resident_mib"]), "elections": costs["elections"]}


def at_rest(report: Report) -> Figures:
    costs, nodes = report["costs"], report["nodes"]
    return {
        "nodes": nodes,
        "start_s": report["start_seconds"],
        "mib": costs["resident_mib"][-1] / nodes,
        "threads": costs["threads"] / nodes,
        "links": costs["links"] / nodes,
        "cpu_percent": costs["cpu_seconds"] / report["measured_seconds"] / nodes * 100,
    }


def soak(report: Report) -> Figures:
    return headline(report) | {"mib": report["costs"]["resident_mib"][::30]}


METRO = "on-sale --seconds 8 --objects 100000 --rate"
LOSS = "site-loss --seconds 10 --lose-at 3 --slow-links 0 --rate 20000"
SURGE = "surge --objects 20000 --slow-links 0 --seconds 12 --warmup 1 --rate 2500"
REGISTER = "register --rate 100000 --seconds 5 --warmup 2 --protocol"
MOVE = "large-object --seconds 8"
FAR_READS = "far-reads --seconds 8"
WATCHERS = "watchers --seconds 8 --warmup 5"

EXPERIMENTS: dict[str, Experiment] = {
    "calm": Experiment("on-sale --seconds 15 --slow-links 0", headline),
    "peak-10": Experiment("on-sale --seconds 20", headline),
    "peak-30": Experiment("on-sale --seconds 12", headline, world="world-30"),
    "world-240": Experiment("on-sale --seconds 12 --rate 10000", headline, world="world-240"),
    **{
        world: Experiment("on-sale --rough --rate 5000", rough, world)
        for world in ("rough-30", "rough-240", "drawn-30", "drawn-60", "drawn-120")
    },
    "site-peak": Experiment(f"{METRO} 41667", load, "one-metro"),
    "site-peak-4": Experiment(f"{METRO} 41667", load, "one-metro", nodes_per_site=4),
    "site-peak-thrice": Experiment(f"{METRO} 125000", load, "one-metro"),
    "aimed": Experiment("aimed --seconds 12", aimed),
    **{
        f"load-{rate}": Experiment(f"on-sale --seconds 6 --objects 40000 --rate {rate}", load)
        for rate in (10_000, 20_000, 40_000, 80_000, 120_000, 160_000)
    },
    "hot-object": Experiment("hot-object --seconds 6 --protocol websocket", groups),
    "hot-object-http2": Experiment("hot-object --seconds 6", groups),
    "far-reads-1": Experiment(f"{FAR_READS} --reading-sites 1", far_reads, world="world-240"),
    "far-reads-239": Experiment(f"{FAR_READS} --rate 12000", far_reads, world="world-240"),
    "surge": Experiment(f"{SURGE} --surge-rate 270000", surge, cores=2),
    "surge-plain": Experiment(f"{SURGE} --surge-rate 270000 --plain-clients", surge, cores=2),
    "capacity": Experiment(f"{SURGE} --surge-rate 90000", surge, cores=2),
    **{
        f"register-{protocol}": Experiment(f"{REGISTER} {protocol}", register, world="one-room")
        for protocol in ("http1", "http2", "websocket")
    },
    "site-loss": Experiment(f"{LOSS} --sweep 5.5", second_by_second),
    "site-freeze": Experiment(f"{LOSS} --sweep 5.5 --freeze", second_by_second),
    "site-freeze-sweep": Experiment(f"{LOSS} --freeze", second_by_second, nodes_per_site=2),
    "site-loss-sweep": Experiment(LOSS, findings, nodes_per_site=2),
    "second-loss": Experiment("site-loss --seconds 60 --lose-another-at 50", groups),
    "demand": Experiment(
        "demand --seconds 600 --stays 0.25,0.5,1,2,3,5,10,30", findings, world="world-30"
    ),
    "drift": Experiment("drift --seconds 20", groups),
    "move-small": Experiment(f"{MOVE} --kib 1 --every 1", moves),
    "move-small-far": Experiment(f"{MOVE} --kib 1 --every 1 --overseas", moves),
    "move-large": Experiment(f"{MOVE} --every 3", moves),
    "move-large-far": Experiment(f"{MOVE} --every 3 --overseas", moves),
    "watchers": Experiment(f"{WATCHERS} --move-at 4", watchers),
    "watchers-loss": Experiment(f"{WATCHERS} --lose-at 4", watchers),
    **{
        f"idle-{sites * each}": Experiment(
            "idle --seconds 8 --warmup 6", at_rest, f"world-{sites}", each
        )
        for sites, each in ((10, 1), (30, 1), (240, 1), (240, 4))
    },
    "soak": Experiment("on-sale --seconds 3600 --rate 5000", soak),
}
