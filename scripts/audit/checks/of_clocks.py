"""What is promised under wrong clocks: all that is promised without them, and a little more."""

from collections.abc import Iterator
from dataclasses import replace

from parts.on_sale import LATE_HOLD_S
from record import Record, Span

from . import of_faults
from .forging import LATER, Checks
from .sale import LAPSES_WITHIN_S

SKEW_ERROR_S = 1


def wrong_clocks_are_reported(record: Record) -> Iterator[str]:
    """`roost_clock_skew_seconds` shows how wrong a node's wall clock is."""
    for node, offset_s, shown_s in record.skews:
        if shown_s is None or abs(abs(shown_s) - abs(offset_s)) > SKEW_ERROR_S:
            yield f"{node} was off by {offset_s} s, and showed {shown_s}"


def objects_ahead_keep_time(record: Record) -> Iterator[str]:
    """An object that was written while every clock was fast still lets its holds lapse on time."""
    for hold in record.holds_ahead:
        is_early = hold.ended - hold.began < LATE_HOLD_S - record.clock_error_s
        if is_early or record.elapsed(hold.began, hold.ended) > LATE_HOLD_S + LAPSES_WITHIN_S:
            yield f"a hold of {LATE_HOLD_S} s lasted {hold}"


CHECKS: Checks[Record] = of_faults.CHECKS | {
    wrong_clocks_are_reported: [
        lambda r: replace(r, skews=[(node, offset_s, 0) for node, offset_s, _ in r.skews])
    ],
    objects_ahead_keep_time: [
        lambda r: replace(r, holds_ahead=[replace(it, ended=LATER) for it in r.holds_ahead]),
        lambda r: replace(r, holds_ahead=[Span("forged", 0, 0.1)]),
    ],
}
