"""Keeps a watch open, and resumes it on another node when its own goes away."""

import json
import random
import time
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPException, HTTPResponse

from client import connect
from cluster import Cluster
from local_cluster import Node
from record import Call, Send, Stream, now


def events(reply: HTTPResponse) -> Iterator[dict[str, str]]:
    fields: dict[str, str] = {}
    while line := reply.readline().decode():
        name, _, value = line.rstrip("\r\n").partition(":")
        if name:
            fields[name] = value.removeprefix(" ")
        elif "data" in fields:
            yield fields
            fields = {}


def follow(cluster: Cluster, node: Node, stream: Stream, method: str) -> None:
    headers = {"Accept": "text/event-stream"}
    if stream.after is not None:
        headers["Last-Event-ID"] = str(stream.after)
    connection, sent = connect(node), now()
    connection.timeout = None
    connection.request("GET", f"/v1/objects/{stream.target}/{method}", headers=headers)
    reply = connection.getresponse()
    if reply.status == 200:
        cluster.record.streams.append(stream)
        for event in events(reply):
            stream.ids.append(int(event["id"]))
            send = Send(node.name, sent, now(), 200, json.loads(event["data"]))
            cluster.record.calls.append(Call(stream.target, method, {}, "watch", sends=[send]))


def watch(cluster: Cluster, node: Node, target: str, method: str, seed: str) -> None:
    """Runs until the process ends."""
    dice, after = random.Random(seed), None
    while True:
        stream = Stream(node.name, target, after)
        with suppress(OSError, HTTPException):
            follow(cluster, node, stream, method)
        stream.cut = now()
        after = stream.last
        node = dice.choice(cluster.nodes)
        time.sleep(0.1)
