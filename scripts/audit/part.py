"""Records and judges the part that `AUDIT_PART` names. `__main__.py` starts it."""

import os
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

import options
from checks import (
    judge,
    of_clocks,
    of_deploys,
    of_faults,
    of_health,
    of_metros,
    of_repair,
    of_restore,
)
from checks.forging import Checks
from lab import Lab
from local_cluster import Stuck
from parts import deploys, health, metros, on_sale, repair, restore
from record import Record, Span, now

R = TypeVar("R", bound=Record)


def note_stalls(stalls: list[Span]) -> None:
    while True:
        began = now()
        time.sleep(0.02)
        if now() - began > 0.1:
            stalls.append(Span("recorder", began + 0.02, now()))


def summarize(record: Record) -> None:
    statuses = Counter(send.status for call in record.calls for send in call.sends)
    print(f"calls: {dict(Counter(call.mode for call in record.calls))}")
    print(f"statuses, with 0 for no answer: {dict(sorted(statuses.items()))}")
    for crowd in record.crowds:
        errors = Counter(outcome for _, outcome, _ in crowd.posts if isinstance(outcome, str))
        print(f"a crowd: {len(crowd.posts)} posts, {len(crowd.kept)} kept, errors {dict(errors)}")
        print(f"its slowest answer: {max((post[2] for post in crowd.posts), default=0):.2f} s")
    if record.outages:
        longest = max(span.ended - span.began for span in record.outages)
        print(f"longest wait for an object after a fault: {longest:.2f} s")
    stalled = sum(stall.ended - stall.began for stall in record.stalls)
    print(f"{now():.0f} s in all, of which the recorder could not run for {stalled:.1f} s")


def audit(record: R, perform: Callable[[Lab, R], None], checks: Checks[R]) -> None:
    chosen, folder = options.parse(), Path(tempfile.mkdtemp(prefix="roost-audit-"))
    print(f"seed {chosen.seed}, in {folder}")
    threading.Thread(target=note_stalls, args=[record.stalls], daemon=True).start()
    failure = None
    with ExitStack() as cleanup:
        lab = Lab(chosen, folder, cleanup)
        try:
            perform(lab, record)
        except Stuck as stuck:
            failure = str(stuck)
            lab.save_statuses()
        record = record.frozen()
    summarize(record)
    if failure or not judge(record, checks):
        record.save(folder / "record.jsonl")
        why = failure or "see the verdicts above"
        sys.exit(f"FAILED: {why}\nThe record, logs and disks are in {folder}")
    shutil.rmtree(folder)


def main() -> None:
    match os.environ["AUDIT_PART"]:
        case "faults":
            audit(Record(), on_sale.under_faults, of_faults.CHECKS)
        case "clocks":
            audit(Record(), on_sale.under_wrong_clocks, of_clocks.CHECKS)
        case "upgrade":
            audit(Record(), on_sale.across_an_upgrade, of_faults.CHECKS)
        case "repair":
            audit(repair.RepairRecord(), repair.perform, of_repair.CHECKS)
        case "health":
            audit(health.HealthRecord(), health.perform, of_health.CHECKS)
        case "metros":
            audit(metros.MetrosRecord(), metros.perform, of_metros.CHECKS)
        case "restore":
            audit(restore.RestoreRecord(), restore.perform, of_restore.CHECKS)
        case "deploys":
            audit(deploys.DeployRecord(), deploys.perform, of_deploys.CHECKS)


if __name__ == "__main__":
    main()
