"""Calls objects over HTTP/1.1 and records each exchange. It never retries on its own."""

import json
import select
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlencode, urlsplit

from local_cluster import Node
from record import NO_ANSWER, Call, Json, Send, now

TIMEOUT_S = 20
quotes_keys = True
"""Whether every other send spells its key as the IETF draft does, which 0.1.0 took for another."""


def connect(node: Node) -> HTTPConnection:
    return HTTPConnection(urlsplit(node.url).netloc, timeout=TIMEOUT_S)


def parse(body: bytes) -> Json:
    try:
        return json.loads(body)
    except ValueError:
        return {"unreadable": repr(body)}


class Client:
    """For one thread at a time. It adds each call to `calls` when it has first sent it."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = calls
        self.connections: dict[str, HTTPConnection] = {}

    def send(self, node: Node, call: Call) -> Send:
        sent = now()
        connection = self.connection(node)
        try:
            connection.request(*request(call), headers=headers(call))
            reply = connection.getresponse()
            body = parse(reply.read())
            kind, retry_after = reply.getheader("Content-Type", ""), reply.getheader("Retry-After")
            send = Send(node.name, sent, now(), reply.status, body, kind, retry_after is not None)
            send.owner = reply.getheader("Roost-Owner", "")
            send.cache_control = reply.getheader("Cache-Control", "")
        except (OSError, HTTPException) as error:
            connection.close()
            send = Send(node.name, sent, now(), NO_ANSWER, {"error": repr(error)})
        call.sends.append(send)
        if call.sends[0] is send:
            self.calls.append(call)
        return send

    def connection(self, node: Node) -> HTTPConnection:
        connection = self.connections.setdefault(node.name, connect(node))
        if connection.sock:
            closed_by_node = select.poll()
            closed_by_node.register(connection.sock, select.POLLIN)
            if closed_by_node.poll(0):
                connection.close()
        return connection


def request(call: Call) -> tuple[str, str, str | None]:
    path = f"/v1/objects/{call.target}"
    if call.method == "delete":
        return "DELETE", path, None
    if call.mode == "write":
        return "POST", f"{path}/{call.method}", json.dumps(call.args)
    return "GET", f"{path}/{call.method}?{urlencode(call.args)}", None


def headers(call: Call) -> dict[str, str]:
    is_quoted = quotes_keys and call.key and len(call.sends) % 2
    chosen = {
        "Idempotency-Key": f'"{call.key}"' if is_quoted else call.key,
        "Roost-Read": call.mode == "snapshot" and "snapshot",
        "Roost-Min-Version": call.min_version,
        "Roost-Birth-Site": call.birth_site,
    }
    return {name: str(value) for name, value in chosen.items() if value}
