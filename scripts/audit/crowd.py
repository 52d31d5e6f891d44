"""A crowd that posts to one chat over WebSockets as fast as it is answered, despite `Retry-After`.

Each connection has a process of its own, since the recorder could not reach the rates at which a
node sheds requests, uses funnels or moves its clients to a second thread.
"""

import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from multiprocessing import get_context

from local_cluster import Node
from record import Crowd, Post
from web_socket import SILENCE_S, WebSocket

IN_FLIGHT = 4000
REPEAT_EVERY = 8
# With none, millions of refusals fill the recorder's memory.
PAUSE_AFTER_ERRORS_S = 0.01


def flood(node: Node, chat: str, name: int, ends: float) -> list[Post]:
    """Even sessions number their posts under one key, retry them, and repeat some that succeeded."""
    connection, numbers = WebSocket(node), count(1)
    waiting: dict[int, tuple[int, float]] = {}
    posts: list[Post] = []

    def frame(session: int, number: int) -> str:
        waiting[session] = number, time.monotonic()
        key = "" if session % 2 else f',"key":"{name}-{session}","sequence":{number}'
        return (
            f'{{"id":{session},"op":"call","class":"chat","object":"{chat}","method":"post",'
            f'"args":{{"user":"","text":"{name}-{number}"}}{key}}}'
        )

    with suppress(OSError):
        connection.send([frame(session, next(numbers)) for session in range(IN_FLIGHT)])
        while waiting:
            answers, frames, time_now = connection.receive(), [], time.monotonic()
            for answer in answers:
                session, error = answer["id"], answer.get("error")
                number, sent = waiting.pop(session)
                outcome = f"{error['status']} {error['outcome']}" if error else answer["result"]
                posts.append((f"{name}-{number}", outcome, time_now - sent))
                if time_now < ends:
                    is_repeat = session % 2 == 0 and (error or len(posts) % REPEAT_EVERY == 0)
                    frames.append(frame(session, number if is_repeat else next(numbers)))
            connection.send(frames)
            if any("error" in answer for answer in answers):
                time.sleep(PAUSE_AFTER_ERRORS_S)
    return posts + [(f"{name}-{number}", "no answer", SILENCE_S) for number, _ in waiting.values()]


@contextmanager
def flooding(crowd: Crowd, gateways: list[Node], seconds: float) -> Iterator[None]:
    chat, ends = crowd.target.removeprefix("chat/"), time.monotonic() + seconds
    with ProcessPoolExecutor(len(gateways), get_context("spawn")) as pool:
        floods = [pool.submit(flood, node, chat, name, ends) for name, node in enumerate(gateways)]
        yield
        for finished in floods:
            crowd.posts += finished.result()
