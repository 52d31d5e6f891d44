"""Regenerates the figures and plots of journal/figures-before-threads.md.

cargo build --release
python3 scripts/figures run > docs/figures/results.jsonl   # or name some experiments
python3 scripts/figures report                             # medians, ranges and plots
"""

import argparse
import json
import math
import os
import random
import re
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any

from experiments import EXPERIMENTS, Figures
from plot import Chart, Point

ROOT = Path(__file__).resolve().parents[2]
FIGURES = ROOT / "docs" / "figures"

Results = dict[str, list[Figures]]


def topology(world: str) -> Path:
    if not world.startswith("drawn-"):
        return ROOT / "topologies" / f"{world}.json"
    sites, seed = world.removeprefix("drawn-"), str(random.getrandbits(32))
    draw = [str(ROOT / "scripts" / "draw-topology"), "--sites", sites, "--seed", seed]
    path = ROOT / "target" / f"{world}-{seed}.json"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(subprocess.check_output(draw))
    return path


def run(name: str) -> Figures:
    """One run on a fresh cluster with a fresh seed. A failed run is kept too, and says so."""
    experiment = EXPERIMENTS[name]
    shape = {
        "TOPOLOGY": str(topology(experiment.world)),
        "NODES_PER_SITE": str(experiment.nodes_per_site),
        "CORES": str(experiment.cores or ""),
    }
    command = [str(ROOT / "scripts" / "bench"), *experiment.arguments.split(), "--json"]
    done = subprocess.run(
        command, env=os.environ | shape, capture_output=True, text=True, check=False
    )
    served = re.search(r"served after (\d+) s", done.stderr)
    if not done.stdout or not served:
        return {"name": name, "failed": done.stderr.strip()[-200:]}
    report = json.loads(done.stdout) | {"start_seconds": int(served[1])}
    figures = {"name": name} | experiment.keep(report)
    if not report["passed"]:
        figures["failed"] = f"the check, with seed {report['seed']}"
    if not report["generator"]["kept_up"]:
        figures["sent_late_ms"] = report["send_delay"]["p99_ms"]
    if report["unanswered"]:
        figures["unanswered"] = report["unanswered"]
    if report.get("unsent"):
        figures["unsent"] = report["unsent"]
    return {key: rounded(value) for key, value in figures.items()}


def rounded(value: Any) -> Any:
    if isinstance(value, list):
        return [rounded(item) for item in value]
    if isinstance(value, float):
        return round(value) if abs(value) >= 100 else float(f"{value:.3g}")
    return value


def values(runs: list[Figures], key: str) -> list[float]:
    return [math.inf if run[key] is None else run[key] for run in runs if key in run]


def print_summary(results: Results) -> None:
    for name, runs in results.items():
        failures = [run["failed"] for run in runs if "failed" in run]
        print(f"{name}: {len(runs)} runs", *(f"FAILED: {why}" for why in failures), sep="\n  ")
        for key in dict.fromkeys(
            k for run in runs for k, v in run.items() if not isinstance(v, str | list)
        ):
            found = values(runs, key)
            print(f"  {key}: {statistics.median(found):g} ({min(found):g} to {max(found):g})")


def curve(results: Results, pattern: str, x: str, y: str) -> list[Point]:
    def median(name: str, key: str) -> float:
        return statistics.median(values(results[name], key) or [math.inf])

    points = [(median(name, x), median(name, y)) for name in results if re.fullmatch(pattern, name)]
    return sorted(point for point in points if math.isfinite(sum(point)))


def charts(results: Results) -> dict[str, Chart]:
    loads = {name: curve(results, r"load-\d+", "rate", name) for name in ("p50", "p99")}
    rest = {
        "MiB": "mib",
        "links": "links",
        "% of a core": "cpu_percent",
        "seconds to start": "start_s",
    }
    scaling = {label: curve(results, r"idle-\d+", "nodes", key) for label, key in rest.items()}
    loss = {
        group: [(second + 0.5, ms) for second, ms in enumerate(seconds) if ms]
        for group, seconds in next(reversed(results["site-loss"]), {}).items()
        if isinstance(seconds, list)
    }
    return {
        "latency": Chart("Near durable writes on ten nodes, ms", "requests/s", loads, goal=10),
        "scaling": Chart("An idle node, by the size of its cluster", "nodes", scaling),
        "site-loss": Chart(
            "p99 of near writes through the loss of a site, ms", "second", loss, goal=10
        ),
    }


def report() -> None:
    results: Results = defaultdict(list)
    for line in (FIGURES / "results.jsonl").read_text().splitlines():
        figures = json.loads(line)
        results[figures["name"]].append(figures)
    print_summary(results)
    for name, chart in charts(results).items():
        if any(chart.lines.values()):
            chart.save(FIGURES / f"{name}.svg")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    runner = commands.add_parser("run", help="print one line of JSON for each run")
    runner.add_argument("names", nargs="*", help=", ".join(EXPERIMENTS))
    runner.add_argument("--runs", type=int, default=3)
    commands.add_parser("report", help="summarize docs/figures/results.jsonl and draw its plots")
    arguments = parser.parse_args()
    if arguments.command == "report":
        return report()
    for name in set(arguments.names) - set(EXPERIMENTS):
        parser.error(f"there is no experiment named {name}")
    for name in (arguments.names or list(EXPERIMENTS)) * arguments.runs:
        print(json.dumps(run(name), separators=(",", ":")), flush=True)


main()
