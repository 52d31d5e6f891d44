"""Promises about where objects are."""

from collections.abc import Iterator

from record import Record, Rule


def misplaced(record: Record, rule: Rule) -> Iterator[str]:
    for it in record.whereabouts:
        if it.rule == rule and (not it.found or set(it.found) - set(it.allowed)):
            yield f"{it.target} belongs in {it.allowed}, and was found in {it.found}"


def births_are_in_place(record: Record) -> Iterator[str]:
    """An object is born in the hinted site, or else in that of its id, or else in its caller's."""
    return misplaced(record, "birth")


def moves_arrive(record: Record) -> Iterator[str]:
    """`roost move` returns once the object is there, in a site that was added too."""
    return misplaced(record, "move")


def objects_follow_demand(record: Record) -> Iterator[str]:
    """An object that is written only from another continent goes there."""
    return misplaced(record, "demand")


def pins_hold(record: Record) -> Iterator[str]:
    """A pin outlasts failovers and drains."""
    return misplaced(record, "pin")


def confinements_hold(record: Record) -> Iterator[str]:
    """A confined object's rows stay in its sites, even while one of them is lost."""
    return misplaced(record, "confinement")
