"""The least of a WebSocket client that the crowd needs."""

import json
import socket
from urllib.parse import urlsplit

from local_cluster import Node
from record import Json

SILENCE_S = 10
TEXT, LONG = 1, 126
UPGRADE = (
    "GET /v1/socket HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: YSBjcm93ZCBvZiBidXllcg==\r\n\r\n"
)


class WebSocket:
    """Only for frames that are whole, and shorter than 64 KiB."""

    def __init__(self, node: Node) -> None:
        url = urlsplit(node.url)
        self.socket = socket.create_connection((url.hostname, url.port), SILENCE_S)
        self.socket.sendall(UPGRADE.format(url.netloc).encode())
        self.unread = b""
        while b"\r\n\r\n" not in self.unread:
            self.read_more()
        self.unread = self.unread.partition(b"\r\n\r\n")[2]

    def read_more(self) -> None:
        if not (more := self.socket.recv(1 << 16)):
            raise ConnectionError("the node hung up")
        self.unread += more

    def send(self, texts: list[str]) -> None:
        frames = []
        for text in texts:
            size = len(text)
            length = [0x80 | size] if size < LONG else [0x80 | LONG, *divmod(size, 256)]
            frames.append(bytes([0x80 | TEXT, *length, 0, 0, 0, 0]) + text.encode())
        self.socket.sendall(b"".join(frames))

    def receive(self) -> list[Json]:
        self.read_more()
        unread, at, texts = self.unread, 0, []
        while at + 4 <= len(unread):
            start, size = at + 2, unread[at + 1]
            if size == LONG:
                start, size = at + 4, int.from_bytes(unread[at + 2 : at + 4])
            if start + size > len(unread):
                break
            if unread[at] & 0xF == TEXT:
                texts.append(unread[start : start + size])
            at = start + size
        self.unread = unread[at:]
        return list(json.loads(b"[%s]" % b",".join(texts)))
