"""Promises about where objects are."""

from collections.abc import Iterator

from record import Record, Rule


def misplaced(record: Record, rule: Rule) -> Iterator[str]:
    for it in record.whereabouts:
        if it.rule == rule and (not it.found or set(it.found) - set(it.allowed)):
            yield f"{it.target} belongs in {it.allowed}, and was found in {it.found}"


def pins_hold(record: Record) -> Iterator[str]:
    """A pin outlasts failovers and drains."""
    return misplaced(record, "pin")


def confinements_hold(record: Record) -> Iterator[str]:
    """A confined object's rows stay in its sites, even while one of them is lost."""
    return misplaced(record, "confinement")
