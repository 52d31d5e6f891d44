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

sys.path.append(str(Path(__file__).resolve().parents[1]))

import payments
from check_state import appends, is_denied
from cluster import Cluster
from forgeries import CHECKS
from local_cluster import ROOT, Stuck
from record import Record
from session import Session

BREACHES_SHOWN = 5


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
        "--only", nargs="+", default=[], metavar="FAULT", help="to narrow a failure down"
    )
    return parser.parse_args()


def record_run(options: argparse.Namespace, folder: Path) -> Record:
    record = Record()
    payment_url = payments.serve(record, options.seed)
    topology = ROOT / f"topologies/world-{options.sites}.json"
    cluster = Cluster(folder / "cluster", topology, record, payment_url)
    try:
        cluster.found("--topology", topology, "--nodes-per-site", options.nodes_per_site)
        Session(cluster, options.seed).run(options.seconds, options.only)
        # The watchers still run, and will soon find their streams cut.
        streams = [replace(stream) for stream in record.streams]
        return replace(record, calls=list(record.calls), streams=streams)
    except Stuck as stuck:
        (folder / "status.txt").write_text(cluster.run("status"))
        record.save(folder / "record.jsonl")
        sys.exit(f"FAILED: {stuck}\nThe record, logs and disks are in {folder}")
    finally:
        cluster.stop(SIGKILL)


def summarize(record: Record) -> None:
    statuses = Counter(send.status for call in record.calls for send in call.sends)
    longest = max((span.ended - span.began for span in record.outages), default=0)
    print(f"calls: {dict(Counter(call.mode for call in record.calls))}")
    print(f"statuses, with 0 for no answer: {dict(sorted(statuses.items()))}")
    print(f"appends said to be not_applied: {sum(map(is_denied, appends(record)))}")
    print(f"orders: {sum(call.method == 'start' for call in record.calls)}")
    for crowd in record.crowds:
        errors = Counter(outcome for _, outcome, _ in crowd.posts if isinstance(outcome, str))
        print(f"a crowd: {len(crowd.posts)} posts, {len(crowd.kept)} kept, errors {dict(errors)}")
    print(f"longest wait for an object after a fault: {longest:.2f} s")


def judge(record: Record) -> bool:
    passed = True
    for check, forgeries in CHECKS.items():
        breaches = list(check(record))
        is_blind = not all(any(check(forge(record))) for forge in forgeries)
        verdict = f"BROKEN {len(breaches)} times" if breaches else "BLIND" if is_blind else "held"
        print(f"{verdict}: {check.__doc__}")
        for breach in breaches[:BREACHES_SHOWN]:
            print(f"    {breach}")
        passed &= verdict == "held"
    return passed


def main() -> None:
    options = parse_options()
    folder = Path(tempfile.mkdtemp(prefix="roost-audit-"))
    print(f"seed {options.seed}, in {folder}", flush=True)
    record = record_run(options, folder)
    summarize(record)
    if not judge(record):
        record.save(folder / "record.jsonl")
        sys.exit(f"FAILED. The record, logs and disks are in {folder}")
    shutil.rmtree(folder)
    print("Every promise held.")


if __name__ == "__main__":
    main()
