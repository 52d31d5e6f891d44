"""Checks Roost's promises from outside, against what clients saw while faults were inflicted.

cargo build --release
python3 scripts/audit --seed 7    # ROOST=... names another binary

It exits 0 only if every promise held, and every check noticed its doctored records.
"""

import argparse
import random
import shutil
import sys
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path
from signal import SIGKILL
from typing import NoReturn

sys.path.append(str(Path(__file__).resolve().parents[1]))

import faults
import payments
from checks import judge
from checks.state import appends, is_denied
from cluster import Cluster
from local_cluster import ROOT, Stuck
from record import Record
from run import Run


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument(
        "--seconds", type=float, default=0, help="after one of each fault, draw more for this long"
    )
    parser.add_argument("--nodes-per-site", type=int, default=1)
    parser.add_argument("--sites", type=int, choices=[10, 30], default=10)
    parser.add_argument(
        "--only",
        nargs="+",
        default=[],
        choices=faults.BY_NAME,
        metavar="FAULT",
        help="to narrow a failure down: %(choices)s",
    )
    return parser.parse_args()


def fail(record: Record, folder: Path, why: object) -> NoReturn:
    record.save(folder / "record.jsonl")
    sys.exit(f"FAILED: {why}\nThe record, logs and disks are in {folder}")


def record_run(options: argparse.Namespace, folder: Path) -> Record:
    record = Record()
    payment_url = payments.serve(record, options.seed)
    topology = ROOT / f"topologies/world-{options.sites}.json"
    cluster = Cluster(folder / "cluster", topology, record, payment_url)
    try:
        cluster.found("--topology", topology, "--nodes-per-site", options.nodes_per_site)
        Run(cluster, options.seed).perform(options.seconds, options.only)
        # The watchers still run, and will soon find their streams cut.
        streams = [replace(stream) for stream in record.streams]
        return replace(record, calls=list(record.calls), streams=streams)
    except Stuck as stuck:
        (folder / "status.txt").write_text(cluster.run("status"))
        fail(record, folder, stuck)
    finally:
        cluster.stop(SIGKILL)


def summarize(record: Record) -> None:
    statuses = Counter(send.status for call in record.calls for send in call.sends)
    longest = max((span.ended - span.began for span in record.outages), default=0)
    print(f"calls: {dict(Counter(call.mode for call in record.calls))}")
    print(f"statuses, with 0 for no answer: {dict(sorted(statuses.items()))}")
    print(f"appends said to be not_applied: {sum(map(is_denied, appends(record)))}")
    print(f"orders: {sum(call.method == 'start' for call in record.calls)}")
    print(f"exports: {len(record.exports)}")
    print(f"calls of removed nodes: {len(record.calls_of_the_removed)}")
    for crowd in record.crowds:
        errors = Counter(outcome for _, outcome, _ in crowd.posts if isinstance(outcome, str))
        print(f"a crowd: {len(crowd.posts)} posts, {len(crowd.kept)} kept, errors {dict(errors)}")
    print(f"longest wait for an object after a fault: {longest:.2f} s")


def main() -> None:
    options = parse_options()
    folder = Path(tempfile.mkdtemp(prefix="roost-audit-"))
    print(f"seed {options.seed}, in {folder}", flush=True)
    record = record_run(options, folder)
    summarize(record)
    if not judge(record):
        fail(record, folder, "see the verdicts above")
    shutil.rmtree(folder)
    print("Every promise held.")


if __name__ == "__main__":
    main()
