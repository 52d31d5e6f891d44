"""Ways to doctor a sound record, which every part's checks share."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import TypeVar

from record import Call, Crowd, Json, Post, Record, Send

R = TypeVar("R", bound=Record)
Forgery = Callable[[R], R]
Checks = dict[Callable[[R], Iterator[str]], list[Forgery[R]]]
"""Each check, with the forgeries that it must notice."""
LATER = 1e6


def first(record: Record, target: str, method: str) -> tuple[Call, Send]:
    pairs = record.answered(target)[target]
    return next((c, answer) for c, answer in pairs if c.method == method and answer.status == 200)


def adding(record: R, call: Call, *sends: Send) -> R:
    return replace(record, calls=[*record.calls, replace(call, sends=list(sends))])


def answering(record: R, call: Call, result: Json, version: int) -> R:
    body = {"result": result, "version": version}
    return adding(record, call, Send("nyc1-0", LATER, LATER + 1, 200, body))


def ending_with(record: R, path: str, change: Callable[[Json], Json]) -> R:
    body = record.final[path] | {"result": change(record.final[path]["result"])}
    return replace(record, final=record.final | {path: body})


def crowd_of(posts: list[Post], kept: list[str]) -> Forgery[R]:
    return lambda record: replace(record, crowds=[Crowd("chat/forged", posts, kept)])


def commands_flipped(verb: str) -> Forgery[R]:
    def forge(record: R) -> R:
        commands = (command for command in record.commands if command.verb == verb)
        return replace(record, commands=[replace(c, succeeded=not c.succeeded) for c in commands])

    return forge
