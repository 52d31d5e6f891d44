"""What clients sent and got back, and what was done to the cluster meanwhile.

Times are seconds on the recorder's monotonic clock. The checks see nothing but this record.
"""

import json
import time
from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Literal, Self

Json = Any
Mode = Literal["write", "read", "snapshot", "watch"]
Post = tuple[str, int | str, float]
"""Its text, its position or else its error, and how long the answer took."""
Rule = Literal["birth", "move", "demand", "pin", "confinement"]
NO_ANSWER = 0
_STARTED = time.monotonic()


def now() -> float:
    return time.monotonic() - _STARTED


@dataclass
class Send:
    """One HTTP exchange, or one event of a watch."""

    node: str
    sent: float
    answered: float
    status: int
    body: Json
    content_type: str = "application/json"
    has_retry_after: bool = False
    owner: str = ""
    cache_control: str = ""

    @property
    def is_definite(self) -> bool:
        return self.status in (200, 409)

    @property
    def version(self) -> int:
        return int(self.body["version"])

    @property
    def outcome(self) -> Json:
        """The result, or the refusal's code."""
        return self.body["result" if self.status == 200 else "code"]


@dataclass
class Call:
    """One request, with every send of it. Only a keyed write is sent more than once."""

    target: str
    method: str
    args: Json
    mode: Mode
    key: str | None = None
    min_version: int = 0
    birth_site: str | None = None
    sends: list[Send] = field(default_factory=list)

    @property
    def began(self) -> float:
        return min(send.sent for send in self.sends)

    @property
    def answer(self) -> Send | None:
        definite = (send for send in self.sends if send.is_definite)
        return min(definite, key=lambda send: send.answered, default=None)

    def __str__(self) -> str:
        sends = "; ".join(
            f"{s.node} {s.sent:.3f}..{s.answered:.3f} {s.status} {json.dumps(s.body)[:160]}"
            for s in self.sends[-3:]
        )
        return f"{self.mode} {self.target}/{self.method} {self.args} key={self.key} [{sends}]"


@dataclass
class Span:
    what: str
    began: float
    ended: float

    def overlap(self, began: float, ended: float) -> float:
        return max(0.0, min(self.ended, ended) - max(self.began, began))


@dataclass
class Stream:
    """One connection of a watch. `cut` is when the node ended it."""

    node: str
    target: str
    after: int | None
    ids: list[int] = field(default_factory=list)
    cut: float | None = None

    @property
    def last(self) -> int | None:
        return self.ids[-1] if self.ids else self.after


@dataclass
class Payment:
    path: str
    key: str
    reference: str
    approved: bool
    card: str | None = None


@dataclass
class Crowd:
    """Every post to one chat, and the texts that it held afterwards."""

    target: str
    posts: list[Post] = field(default_factory=list)
    kept: list[str] = field(default_factory=list)


@dataclass
class Export:
    began: float
    lines: list[str]


@dataclass
class Command:
    """One run of `roost`."""

    verb: str
    args: list[str]
    began: float
    ended: float
    succeeded: bool
    output: str

    def __str__(self) -> str:
        verdict, words = "succeeded" if self.succeeded else "failed", [self.verb, *self.args]
        return f"{words} {self.began:.3f}..{self.ended:.3f} {verdict}: {self.output[:400]!r}"


@dataclass
class Whereabouts:
    """The sites where a rule allows an object to be, and those where it was found."""

    rule: Rule
    target: str
    allowed: list[str]
    found: list[str]


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    streams: list[Stream] = field(default_factory=list)
    payments: list[Payment] = field(default_factory=list)
    crowds: list[Crowd] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    reused_keys: list[Call] = field(default_factory=list)
    """Writes under a key that another write had used."""
    calls_of_the_removed: list[Call] = field(default_factory=list)
    """Calls of nodes that were removed, and then started again."""
    faults: list[Span] = field(default_factory=list)
    downtimes: list[Span] = field(default_factory=list)
    """When the named node was stopped or paused."""
    isolations: list[Span] = field(default_factory=list)
    """When the named node was cut off from every quorum."""
    drains: list[Span] = field(default_factory=list)
    """From the order to drain the named node, until it was started again."""
    outages: list[Span] = field(default_factory=list)
    """From a fault that the cluster must ride out, until the named object answered."""
    stops: list[Span] = field(default_factory=list)
    """From SIGTERM until the named node had gone."""
    stalls: list[Span] = field(default_factory=list)
    """When the recorder itself could not run. That time is not held against the cluster."""
    whereabouts: list[Whereabouts] = field(default_factory=list)
    rings_before_the_lull: int = 0
    """How often the door's timer had rung when, near the end, all calls ceased for a while."""
    watched_after_the_lull: list[tuple[str, str, int | None]] = field(default_factory=list)
    """The node, object and last version of each open watch."""
    final: dict[str, Json] = field(default_factory=dict)
    """The body of a last read of each `CLASS/ID/METHOD`, after all else has ended."""
    skews: list[tuple[str, float, float | None]] = field(default_factory=list)
    """A node, how far its wall clock had been shifted, and what its metrics made of that."""
    holds_ahead: list[Span] = field(default_factory=list)
    """From a hold in the named hall, whose time was an hour ahead, until it was seen to lapse."""
    clock_error_s: float = 0.002
    """How far an object's time may stray from the recorder's."""

    def frozen(self) -> Self:
        """A copy that the watchers, which run until the process ends, no longer add to."""
        streams = [replace(stream) for stream in self.streams]
        return replace(self, calls=list(self.calls), streams=streams)

    def answered(self, prefix: str = "") -> dict[str, list[tuple[Call, Send]]]:
        """Each object's definite answers by version, with a version's write before its reads."""
        objects = defaultdict(list)
        for call in self.calls:
            if call.target.startswith(prefix) and (answer := call.answer):
                objects[call.target].append((call, answer))
        for pairs in objects.values():
            pairs.sort(key=lambda pair: (pair[1].version, not is_change(*pair)))
        return objects

    def was_down(self, node: str, began: float, ended: float) -> bool:
        return any(s.what == node and s.began <= ended and began <= s.ended for s in self.downtimes)

    def elapsed(self, began: float, ended: float) -> float:
        return ended - began - sum(stall.overlap(began, ended) for stall in self.stalls)

    def save(self, path: Path) -> None:
        with path.open("w") as file:
            for kind, value in vars(self).items():
                entries = list(value.items()) if isinstance(value, dict) else value
                for entry in entries if isinstance(entries, list) else [entries]:
                    print(json.dumps({kind: entry}, default=vars), file=file)


def is_change(call: Call, answer: Send) -> bool:
    return call.mode == "write" and answer.status == 200


def is_open(status: Json) -> bool:
    """Whether a checkout with this status exists and has yet to end."""
    return status is not None and status["stage"] not in ("sold", "failed", "refunded")
