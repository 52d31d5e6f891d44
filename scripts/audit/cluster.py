"""The cluster under audit, which records when each node was down."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from math import inf
from pathlib import Path
from signal import SIGCONT, SIGSTOP, Signals

from local_cluster import PATIENCE_S, LocalCluster, Node, Stuck, until
from record import Command, Record, Span, now


def sites_of(nodes: list[Node]) -> list[str]:
    return sorted({node.site for node in nodes})


def region_of(site: str) -> str:
    return site[:3]


def in_region(nodes: list[Node], region: str) -> list[Node]:
    return [node for node in nodes if region_of(node.site) == region]


def metric(node: Node, series: str) -> float | None:
    samples = (line.rpartition(" ") for line in (node.ask("/metrics") or "").splitlines())
    return next((float(value) for name, _, value in samples if name == series), None)


class Cluster(LocalCluster):
    command_timeout_s: float | None = PATIENCE_S

    def __init__(self, folder: Path, topology: Path, record: Record, binary: str) -> None:
        super().__init__(folder)
        self.topology, self.record, self.binary = topology, record, binary
        self.downtimes: dict[str, Span] = {}
        self.removed: list[Node] = []

    def command(self, verb: str, *args: object) -> list[str]:
        return [self.binary, *super().command(verb, *args)[1:]]

    def attempt(self, verb: str, *args: object) -> Command:
        """Runs a command that may fail or hang, and records how it went."""
        began = now()
        try:
            succeeded, output = True, self.run(verb, *args)
        except Stuck as stuck:
            succeeded, output = False, str(stuck)
        command = Command(verb, list(map(str, args)), began, now(), succeeded, output)
        self.record.commands.append(command)
        return command

    def others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.nodes if node not in nodes]

    def nearest_sites(self, node: Node) -> list[str]:
        """The node's site and the four nearest to it."""
        topology = json.loads(self.topology.read_text())
        names = [site["name"] for site in topology["sites"]]
        round_trips = topology["rtt_ms"][names.index(node.site)]
        return [name for _, name in sorted(zip(round_trips, names))[:5]]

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
            self.await_health(node)

    def await_health(self, node: Node) -> None:
        until(f"{node.name} is healthy", node.is_healthy)
        if downtime := self.downtimes.pop(node.name, None):
            downtime.ended = now()

    def restart(self, nodes: list[Node]) -> None:
        self.kill(nodes)
        self.start(nodes)

    @contextmanager
    def pausing(self, nodes: list[Node]) -> Iterator[None]:
        self.signal(nodes, SIGSTOP)
        yield
        self.signal(nodes, SIGCONT)

    def cut(self, first: list[Node], second: list[Node], one_way: bool = False) -> None:
        sides = (",".join(sites_of(side)) for side in (first, second))
        self.run("fault", "partition", *sides, *(["--one-way"] if one_way else []))

    def cut_off(self, nodes: list[Node]) -> None:
        self.cut(nodes, self.others(nodes))

    def shift_clocks(self, nodes: list[Node], offset_s: float) -> None:
        for node in nodes:
            self.run("fault", "clock", node.name, f"--offset-ms={round(offset_s * 1000)}")

    def heal(self) -> None:
        self.run("fault", "heal")

    def move(self, target: str, *options: str) -> None:
        self.run("move", *target.split("/"), *options)

    def remove(self, site: list[Node]) -> None:
        for node in site:
            self.mark_down(node)
        self.run("remove", "--site", site[0].site)
        self.nodes = self.others(site)
        self.removed += site
        self.wait_for_repair()
