"""The checks. Each states a promise in its docstring, and yields the record's breaches of it."""

from record import Record

from .forgeries import CHECKS

BREACHES_SHOWN = 5


def judge(record: Record) -> bool:
    """Prints a verdict on each promise. A check that misses a doctored record is blind."""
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
