"""The checks. Each states a promise in its docstring, and yields the record's breaches of it."""

from .forging import Checks, R

BREACHES_SHOWN = 5


def judge(record: R, checks: Checks[R]) -> bool:
    """Prints a verdict on each promise. A check that misses a doctored record is blind."""
    passed = True
    for check, forgeries in checks.items():
        assert forgeries, f"nothing shows that {check.__name__} can fail"
        if breaches := list(check(record)):
            verdict = f"BROKEN {len(breaches)} times"
        else:
            verdict = "held" if all(any(check(forge(record))) for forge in forgeries) else "BLIND"
        print(f"{verdict}: {check.__name__}: {check.__doc__}")
        for breach in breaches[:BREACHES_SHOWN]:
            print(f"    {breach}")
        passed &= verdict == "held"
    return passed
