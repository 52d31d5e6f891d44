"""A crowd that posts to one chat over WebSockets as fast as it is answered, despite `Retry-After`.

Each connection has a process of its own, since the recorder could not reach the rates at which a
node sheds requests or moves its clients to worker threads.
"""

import json
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from multiprocessing import get_context

from local_cluster import Node
from record import Crowd, Json, Post
from websockets import ClientProtocol, Frame, InvalidState, Opcode
from websockets.uri import parse_uri

IN_FLIGHT = 4000
REPEAT_EVERY = 8
SILENCE_S = 10
# With none, millions of refusals fill the recorder's memory.
PAUSE_AFTER_ERRORS_S = 0.01


class WebSocket:
    """Sends and receives in batches, so that an answer is timed as it arrives.

    The library's own clients take a message at a time, which let answers queue up unseen.
    """

    def __init__(self, node: Node) -> None:
        uri = parse_uri(node.url.replace("http", "ws", 1) + "/v1/socket")
        self.socket = socket.create_connection((uri.host, uri.port), SILENCE_S)
        self.protocol = ClientProtocol(uri)
        self.protocol.send_request(self.protocol.connect())
        self.send([])
        while not self.protocol.events_received():
            self.read()

    def read(self) -> float:
        if not (data := self.socket.recv(1 << 22)):
            raise ConnectionError("the node hung up")
        arrived = time.monotonic()
        self.protocol.receive_data(data)
        return arrived

    def send(self, texts: list[str]) -> float:
        for text in texts:
            self.protocol.send_text(text.encode())
        data, sent = b"".join(self.protocol.data_to_send()), time.monotonic()
        self.socket.sendall(data)
        return sent

    def receive(self) -> tuple[list[Json], float]:
        arrived, events = self.read(), self.protocol.events_received()
        texts = [e.data for e in events if isinstance(e, Frame) and e.opcode is Opcode.TEXT]
        return json.loads(b"[%s]" % b",".join(texts)), arrived


def flood(node: Node, chat: str, name: int, ends: float) -> list[Post]:
    """Even sessions number their posts under one key, retry them, and repeat some that succeeded."""
    connection, numbers = WebSocket(node), count(1)
    waiting: dict[int, tuple[int, float]] = {}
    posts: list[Post] = []

    def frame(session: int, number: int) -> str:
        key = "" if session % 2 else f',"key":"{name}-{session}","sequence":{number}'
        return (
            f'{{"id":{session},"op":"call","class":"chat","object":"{chat}","method":"post",'
            f'"args":{{"user":"","text":"{name}-{number}"}}{key}}}'
        )

    def post(batch: list[tuple[int, int]]) -> None:
        sent = connection.send([frame(*one) for one in batch])
        waiting.update((session, (number, sent)) for session, number in batch)

    with suppress(OSError, InvalidState):
        post([(session, next(numbers)) for session in range(IN_FLIGHT)])
        while waiting:
            (answers, time_now), posted = connection.receive(), []
            for answer in answers:
                session, error = answer["id"], answer.get("error")
                number, sent = waiting.pop(session)
                outcome = f"{error['status']} {error['outcome']}" if error else answer["result"]
                posts.append((f"{name}-{number}", outcome, time_now - sent))
                if time_now < ends:
                    is_repeat = session % 2 == 0 and (error or len(posts) % REPEAT_EVERY == 0)
                    posted.append((session, number if is_repeat else next(numbers)))
            post(posted)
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
