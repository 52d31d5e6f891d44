"""A `roost dev` cluster, handled only through its commands, `cluster.json`, HTTP and signals.

The binary is `$ROOST`, or else the release build.
"""

import json
import os
import random
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL, SIGTERM, Signals
from socket import socket
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parents[1]
ROOST = os.environ.get("ROOST", str(ROOT / "target/release/roost"))
PATIENCE_S = 60
NOT_STARTED = -1

T = TypeVar("T")


class Stuck(Exception):
    """The cluster did not do what it must for the script to go on."""


def until(
    what: str, find: Callable[[], T | None], patience_s: float = PATIENCE_S, pause_s: float = 0.05
) -> T:
    """The first true value that `find` gives."""
    deadline = time.monotonic() + patience_s
    while not (found := find()):
        if time.monotonic() > deadline:
            raise Stuck(f"waited {patience_s} s until {what}")
        time.sleep(pause_s)
    return found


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

    def ask(self, path: str, body: bytes | None = None) -> str | None:
        """The body of a successful reply, to a POST if there is a body and else to a GET."""
        with suppress(OSError), urllib.request.urlopen(self.url + path, body, timeout=5) as reply:
            return str(reply.read().decode())
        return None

    def is_healthy(self) -> bool:
        return self.ask("/healthz") is not None


class LocalCluster:
    command_timeout_s: float | None = None

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.env = dict(os.environ)
        self.nodes: list[Node] = []
        self.children: dict[int, subprocess.Popen[bytes]] = {}

    def command(self, verb: str, *args: object) -> list[str]:
        return [ROOST, *verb.split(), "--dir", str(self.folder), *map(str, args)]

    def spawn(self, command: list[str], log: Path | None = None) -> subprocess.Popen[bytes]:
        """Starts a process that ends with the cluster. Without a log, its stdout is a pipe."""
        if log is None:
            child = subprocess.Popen(command, stdout=subprocess.PIPE, env=self.env)
        else:
            with log.open("a") as output:
                child = subprocess.Popen(command, stdout=output, stderr=output, env=self.env)
        self.children[child.pid] = child
        return child

    def run(self, verb: str, *args: object) -> str:
        command, timeout_s = self.command(verb, *args), self.command_timeout_s
        try:
            done = subprocess.run(
                command, check=False, capture_output=True, text=True, timeout=timeout_s
            )
        except subprocess.TimeoutExpired as timeout:
            raise Stuck(str(timeout)) from timeout
        if done.returncode != 0:
            raise Stuck(f"{' '.join(command)}: {done.stderr.strip()}")
        return done.stdout

    def ask(self, verb: str, *args: object) -> Any:
        return json.loads(self.run(verb, *args, "--json"))

    def found(self, *options: object) -> None:
        self.spawn(self.command("dev", "--port", 0, *options), self.folder.with_suffix(".log"))
        listing = self.folder / "cluster.json"
        until("cluster.json appears", listing.exists)
        self.nodes = [Node(**node) for node in json.loads(listing.read_text())["nodes"]]

    def add(self, site: str, lat: float, lon: float) -> None:
        address, folder = f"127.0.0.1:{free_port_pair()}", self.folder / f"{site}-0"
        self.run("add", site, address, f"--lat={lat}", f"--lon={lon}")
        command = [ROOST, "node", "--dir", str(folder)]
        node = Node(folder.name, site, f"http://{address}", str(folder / "data"), command)
        self.start([node])
        until(f"{node.name} is healthy", node.is_healthy)
        self.nodes = [*self.nodes, node]

    def wait_for_repair(self) -> None:
        until("all is well", lambda: self.ask("status")["healthy"])

    def start(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.pid = self.spawn(node.command, self.folder / node.name / "node.log").pid

    def is_running(self, node: Node) -> bool:
        if node.pid in self.children:
            return self.children[node.pid].poll() is None
        return node.pid != NOT_STARTED and Path(f"/proc/{node.pid}").exists()

    def signal(self, nodes: list[Node], number: Signals) -> None:
        for node in nodes:
            if not self.is_running(node):
                raise Stuck(f"{node.name} ended by itself")
            os.kill(node.pid, number)

    def kill(self, nodes: list[Node], number: Signals = SIGKILL) -> None:
        self.signal(nodes, number)
        until("the nodes end", lambda: not any(map(self.is_running, nodes)))

    def stop(self, number: Signals) -> None:
        for child in self.children.values():
            child.send_signal(number)
            child.wait()


@contextmanager
def fresh_cluster(*options: object) -> Iterator[LocalCluster]:
    """Takes the options of `roost dev`, and leaves nothing behind."""
    with tempfile.TemporaryDirectory(prefix="roost-") as folder:
        cluster = LocalCluster(Path(folder, "cluster"))
        try:
            cluster.found(*options)
            yield cluster
        finally:
            cluster.stop(SIGTERM)
