"""A crowd that posts to one chat over WebSockets as fast as it is answered, despite `Retry-After`.

Each connection has a process of its own, since the recorder could not reach the rates at which a
node sheds requests, uses funnels or moves its clients to a second thread.
"""

import asyncio
import json
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from multiprocessing import get_context

from local_cluster import Node
from record import Crowd, Post
from websockets import WebSocketException
from websockets.asyncio.client import connect

IN_FLIGHT = 4000
REPEAT_EVERY = 8
SILENCE_S = 10


def flood(node: Node, chat: str, name: int, ends: float) -> list[Post]:
    """Even sessions number their posts under one key, retry them, and repeat some that succeeded."""
    numbers = count(1)
    waiting: dict[int, tuple[int, float]] = {}
    posts: list[Post] = []

    def frame(session: int, number: int) -> str:
        waiting[session] = number, time.monotonic()
        key = "" if session % 2 else f',"key":"{name}-{session}","sequence":{number}'
        return (
            f'{{"id":{session},"op":"call","class":"chat","object":"{chat}","method":"post",'
            f'"args":{{"user":"","text":"{name}-{number}"}}{key}}}'
        )

    async def converse() -> None:
        url = node.url.replace("http", "ws", 1) + "/v1/socket"
        async with connect(url, proxy=None, ping_interval=None, max_queue=None) as socket:
            for session in range(IN_FLIGHT):
                await socket.send(frame(session, next(numbers)))
            while waiting:
                answer, time_now = json.loads(await socket.recv()), time.monotonic()
                session, error = answer["id"], answer.get("error")
                number, sent = waiting.pop(session)
                outcome = f"{error['status']} {error['outcome']}" if error else answer["result"]
                posts.append((f"{name}-{number}", outcome, time_now - sent))
                if time_now < ends:
                    is_repeat = session % 2 == 0 and (error or len(posts) % REPEAT_EVERY == 0)
                    await socket.send(frame(session, number if is_repeat else next(numbers)))

    with suppress(OSError, WebSocketException):
        asyncio.run(asyncio.wait_for(converse(), ends - time.monotonic() + SILENCE_S))
    return posts + [(f"{name}-{number}", "no answer", SILENCE_S) for number, _ in waiting.values()]


@contextmanager
def flooding(crowd: Crowd, gateways: list[Node], seconds: float) -> Iterator[None]:
    chat, ends = crowd.target.removeprefix("chat/"), time.monotonic() + seconds
    with ProcessPoolExecutor(len(gateways), get_context("spawn")) as pool:
        floods = [pool.submit(flood, node, chat, name, ends) for name, node in enumerate(gateways)]
        yield
        for finished in floods:
            crowd.posts += finished.result()
