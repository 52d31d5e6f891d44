"""The cluster under audit, which records when each node was down."""

import json
import time
from math import inf
from pathlib import Path
from signal import Signals

from local_cluster import PATIENCE_S, LocalCluster, Node, until
from record import Record, Span

_STARTED = time.monotonic()


def now() -> float:
    return time.monotonic() - _STARTED


class Cluster(LocalCluster):
    command_timeout_s = PATIENCE_S

    def __init__(self, folder: Path, topology: Path, record: Record, payment_url: str) -> None:
        super().__init__(folder)
        self.env["LARKSPUR_PAYMENT_URL"] = payment_url
        self.topology, self.record = topology, record
        self.downtimes: dict[str, Span] = {}

    def mark_down(self, node: Node) -> None:
        if node.name not in self.downtimes:
            self.downtimes[node.name] = Span(node.name, now(), inf)
            self.record.downtimes.append(self.downtimes[node.name])

    def signal(self, nodes: list[Node], number: Signals) -> None:
        for node in nodes:
            self.mark_down(node)
            super().signal([node], number)

    def settle(self) -> None:
        """Waits until every node is confirmed, which is when the next may be restarted."""
        for node in self.nodes:
            until(f"{node.name} is healthy", node.is_healthy)
            if downtime := self.downtimes.pop(node.name, None):
                downtime.ended = now()

    def nearest_sites(self, node: Node) -> list[str]:
        """The node's site and the four nearest to it."""
        topology = json.loads(self.topology.read_text())
        names = [site["name"] for site in topology["sites"]]
        round_trips = topology["rtt_ms"][names.index(node.site)]
        return [name for _, name in sorted(zip(round_trips, names))[:5]]

    def supervise(self, nodes: list[Node]) -> None:
        """A node that finds its disk damaged may end itself, to be started again."""
        self.start([node for node in nodes if not self.is_running(node)])
