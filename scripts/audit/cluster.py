"""A `roost dev` cluster, handled only through its commands, `cluster.json` and signals."""

import json
import os
import random
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from pathlib import Path
from signal import SIGKILL, Signals
from socket import socket

from record import Record, Span

PATIENCE_S = 60
NOT_STARTED = -1
_STARTED = time.monotonic()


class Stuck(Exception):
    """The cluster did not do what it must for the audit to go on."""


def now() -> float:
    return time.monotonic() - _STARTED


def until(what: str, is_done: Callable[[], object]) -> None:
    deadline = now() + PATIENCE_S
    while not is_done():
        if now() > deadline:
            raise Stuck(f"waited {PATIENCE_S} s until {what}")
        time.sleep(0.05)


def free_port_pair() -> int:
    """Below the range from which the kernel picks, so that they stay free through restarts."""
    while True:
        port = random.randrange(20_000, 30_000)
        with suppress(OSError), socket() as clients, socket() as peers:
            clients.bind(("127.0.0.1", port))
            peers.bind(("127.0.0.1", port + 1))
            return port


@dataclass
class Node:
    name: str
    site: str
    url: str
    data_dir: str
    command: list[str]
    pid: int = NOT_STARTED

    def is_healthy(self) -> bool:
        try:
            with urllib.request.urlopen(f"{self.url}/healthz", timeout=5):
                return True
        except OSError:
            return False


class Cluster:
    def __init__(self, roost: Path, folder: Path, record: Record, payment_url: str) -> None:
        self.roost, self.folder, self.record = roost, folder, record
        self.env = os.environ | {"LARKSPUR_PAYMENT_URL": payment_url}
        self.nodes: list[Node] = []
        self.children: dict[int, subprocess.Popen[bytes]] = {}
        self.downtimes: dict[str, Span] = {}

    def found(self, nodes_per_site: int) -> None:
        options = ["--dir", str(self.folder), "--port", "0", f"--nodes-per-site={nodes_per_site}"]
        self.spawn([str(self.roost), "dev", *options], self.folder.with_suffix(".log"))
        until("cluster.json appears", (self.folder / "cluster.json").exists)
        listing = json.loads((self.folder / "cluster.json").read_text())
        self.nodes = [Node(**node) for node in listing["nodes"]]

    def add(self, site: str, *place: str) -> None:
        address, folder = f"127.0.0.1:{free_port_pair()}", self.folder / f"{site}-0"
        self.run("add", site, address, *place)
        command = [str(self.roost), "node", "--dir", str(folder)]
        node = Node(folder.name, site, f"http://{address}", str(folder / "data"), command)
        self.start([node])
        until(f"{node.name} is healthy", node.is_healthy)
        self.nodes = [*self.nodes, node]

    def spawn(self, command: list[str], log: Path) -> int:
        with log.open("a") as output:
            child = subprocess.Popen(command, stdout=output, stderr=output, env=self.env)
        self.children[child.pid] = child
        return child.pid

    def run(self, verb: str, *args: str) -> str:
        command = [str(self.roost), verb, "--dir", str(self.folder), *args]
        try:
            done = subprocess.run(
                command, check=False, capture_output=True, text=True, timeout=PATIENCE_S
            )
        except subprocess.TimeoutExpired as timeout:
            raise Stuck(str(timeout)) from timeout
        if done.returncode != 0:
            raise Stuck(f"roost {verb} {' '.join(args)}: {done.stderr.strip()}")
        return done.stdout

    def mark_down(self, node: Node) -> None:
        if node.name not in self.downtimes:
            self.downtimes[node.name] = Span(node.name, now(), inf)
            self.record.downtimes.append(self.downtimes[node.name])

    def signal(self, nodes: list[Node], number: Signals) -> None:
        for node in nodes:
            self.mark_down(node)
            if not self.is_running(node):
                raise Stuck(f"{node.name} ended by itself")
            os.kill(node.pid, number)

    def is_running(self, node: Node) -> bool:
        if node.pid in self.children:
            return self.children[node.pid].poll() is None
        return node.pid != NOT_STARTED and Path(f"/proc/{node.pid}").exists()

    def kill(self, nodes: list[Node], number: Signals = SIGKILL) -> None:
        self.signal(nodes, number)
        until("the nodes end", lambda: not any(map(self.is_running, nodes)))

    def start(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.pid = self.spawn(node.command, self.folder / node.name / "node.log")

    def settle(self) -> None:
        """Waits until every node is confirmed, which is when the next may be restarted."""
        for node in self.nodes:
            until(f"{node.name} is healthy", node.is_healthy)
            if downtime := self.downtimes.pop(node.name, None):
                downtime.ended = now()

    def supervise(self, nodes: list[Node]) -> None:
        """A node that finds its disk damaged may end itself, to be started again."""
        self.start([node for node in nodes if not self.is_running(node)])

    def stop(self) -> None:
        for child in self.children.values():
            child.kill()
            child.wait()
