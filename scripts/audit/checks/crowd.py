"""The promises about writes, for the posts of a crowd, which are too many to record in full."""

from collections import Counter
from collections.abc import Iterator

from record import Record

from .timing import BOUND_S

RETRYABLE = {
    f"{status} {outcome}" for status in (429, 503) for outcome in ("not_applied", "unknown")
}


def crowds_are_kept(record: Record) -> Iterator[str]:
    """Under overload a post stays where it was put, applies once, and never if `not_applied`."""
    for crowd in record.crowds:
        sent, copies = {text for text, _, _ in crowd.posts}, Counter(crowd.kept)
        for text, count in copies.items():
            if count > (text in sent):
                yield f"{crowd.target} holds {text} {count} times"
        for text, outcome, _ in crowd.posts:
            if isinstance(outcome, int):
                if crowd.kept[outcome : outcome + 1] != [text]:
                    yield f"{crowd.target} lacks {text} at {outcome}"
            elif outcome.endswith("not_applied") and text in copies:
                yield f"{crowd.target} holds {text} after {outcome}"


def crowds_are_answered(record: Record) -> Iterator[str]:
    """Under overload a post gets its position, a 429 or a 503, within 5 s."""
    for crowd in record.crowds:
        for text, outcome, seconds in crowd.posts:
            if seconds > BOUND_S or not (isinstance(outcome, int) or outcome in RETRYABLE):
                yield f"{crowd.target} answered {text} with {outcome} after {seconds:.3f} s"
