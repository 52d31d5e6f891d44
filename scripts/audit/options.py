"""The audit's command line."""

import argparse
import os
import random
from dataclasses import dataclass
from pathlib import Path

PARTS = ["faults", "clocks", "repair", "health", "metros", "restore", "deploys", "upgrade"]
CORES_FOR_TWO_PARTS = 12


@dataclass
class Options:
    parts: list[str]
    seed: int
    jobs: int
    checkout: Path
    released: str | None
    seconds: float
    sites: int
    nodes_per_site: int
    only: list[str]


def parse(description: str | None = None) -> Options:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"by default all of {', '.join(PARTS)}")
    add("--seed", type=int, default=random.randrange(10**6))
    has_room = len(os.sched_getaffinity(0)) >= CORES_FOR_TWO_PARTS
    add("--jobs", type=int, default=2 if has_room else 1, help="parts that run at once")
    here = Path(__file__).resolve().parents[2]
    add("--checkout", type=Path, default=here, help="the source that `deploys` builds against")
    add(
        "--released", metavar="BINARY", help="the last release, without which there is no `upgrade`"
    )
    add = parser.add_argument_group("for the parts `faults`, `clocks` and `upgrade`").add_argument
    add("--seconds", type=float, default=0, help="after one of each fault, draw more for this long")
    add("--sites", type=int, choices=[10, 30], default=10)
    add("--nodes-per-site", type=int, default=1)
    add("--only", nargs="+", default=[], metavar="FAULT", help="to narrow a failure down")
    options = Options(**vars(parser.parse_args()))
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"no such part: {', '.join(unknown)}")
    if "upgrade" in options.parts and not options.released:
        parser.error("`upgrade` needs --released")
    options.parts = options.parts or [p for p in PARTS if p != "upgrade" or options.released]
    options.checkout = options.checkout.resolve()
    return options
