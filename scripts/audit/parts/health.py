"""What the operator is told, beside what was done to a cluster whose nodes are all in every shard."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPException
from signal import SIGTERM

from client import connect
from cluster import Cluster, metric
from ending import EVERYTHING, Ending
from faults import data_folders
from faults.stage import Stage
from lab import Lab
from local_cluster import Node
from record import NO_ANSWER, Record, Send, Span, now
from repeating import repeating
from targets import pinned_log

NOTICED_WITHIN_S = 3
"""The manual says 2 s for a cut. The rest is for a busy machine."""
LOOK_S = 1.5
COMMAND_TIMEOUT_S = 15


@dataclass
class Trouble:
    """While it lasted, some nodes were out, and those that are `stranded` could commit nothing."""

    what: str
    out: list[str]
    stranded: list[str]
    began: float
    ended: float = 0


@dataclass
class HealthRecord(Record):
    troubles: list[Trouble] = field(default_factory=list)
    probes: list[Send] = field(default_factory=list)
    """Of `/healthz`."""
    openings: list[Send] = field(default_factory=list)
    """Of watches on stranded nodes."""
    counted_503s: dict[str, tuple[float, float]] = field(default_factory=dict)
    """When a node's metrics were read, and how many 503s they had counted."""


def get(node: Node, path: str, **headers: str) -> Send:
    connection, sent, status = connect(node), now(), NO_ANSWER
    with suppress(OSError, HTTPException):
        connection.request("GET", path, headers=headers)
        status = connection.getresponse().status
    connection.close()
    return Send(node.name, sent, now(), status, {})


class Trial:
    def __init__(self, cluster: Cluster, record: HealthRecord, seed: int) -> None:
        self.cluster, self.record = cluster, record
        self.logs = [pinned_log(node.site) for node in cluster.nodes]
        self.stage = Stage(cluster, self.logs, seed)

    def shuffled(self) -> list[Node]:
        return self.stage.dice.sample(self.cluster.nodes, 5)

    def probe(self, node: Node) -> None:
        self.record.probes.append(get(node, "/healthz"))

    def open_a_watch(self, node: Node) -> None:
        path = f"/v1/objects/{self.logs[0]}/length"
        self.record.openings.append(get(node, path, Accept="text/event-stream"))

    @contextmanager
    def trouble(self, what: str, out: list[Node], stranded: list[Node]) -> Iterator[None]:
        """Waits until a fault that has just been made should be known, and asks for the status."""
        names = ([node.name for node in nodes] for nodes in (out, stranded))
        trouble = Trouble(what, next(names), next(names), now())
        self.record.troubles.append(trouble)
        time.sleep(NOTICED_WITHIN_S)
        status = self.stage.pool.submit(self.cluster.attempt, "status", "--json")
        time.sleep(LOOK_S)
        yield
        status.result()
        trouble.ended = now()
        print(f"{trouble.began:6.1f} to {trouble.ended:5.1f} s  {what}: {' '.join(trouble.out)}")

    def kill_two_and_then_three(self) -> None:
        cluster, (*two, third, _, _) = self.cluster, self.shuffled()
        cluster.kill(two)
        with self.trouble("two dead", two, []):
            cluster.attempt("drain", third.name)
            self.stage.ride_out(two)
        cluster.kill([third])
        with self.trouble("three dead", [*two, third], cluster.nodes):
            cluster.attempt("inspect", *self.logs[0].split("/"))
        cluster.start([third])
        with self.trouble("two dead and one unconfirmed", [*two, third], cluster.nodes):
            self.count_503s(third)
        cluster.start(two)

    def count_503s(self, node: Node) -> None:
        counted = metric(node, 'roost_responses_total{status="503"}')
        self.record.counted_503s[node.name] = now(), counted or 0

    def cut_off_two(self) -> None:
        *two, third, _, _ = self.shuffled()
        self.cluster.cut_off(two)
        with self.trouble("two cut off", two, two):
            opening = self.stage.pool.submit(self.open_a_watch, two[0])
            self.cluster.attempt("drain", third.name)
            opening.result()
        self.cluster.heal()
        # Ends the drain, if it was allowed.
        self.cluster.settle()
        self.cluster.restart([third])

    def cut_one_way(self) -> None:
        mute, *others = self.shuffled()
        self.cluster.cut([mute], others, one_way=True)
        with self.trouble("one mute", [mute], [mute]):
            pass
        self.cluster.heal()

    def drain_two_at_once(self) -> None:
        """With one node dead, either may go, but not both."""
        dead, *two, _, _ = self.shuffled()
        self.cluster.kill([dead])
        with self.trouble("one dead", [dead], []):
            list(self.stage.pool.map(lambda node: self.cluster.attempt("drain", node.name), two))
        self.cluster.start([dead])
        for node in two:
            self.cluster.settle()
            self.cluster.restart([node])

    def trust_healthz(self) -> None:
        """With one node dead, empties the next the moment that the last one says it is healthy."""
        dead, *others = self.shuffled()
        self.cluster.kill([dead])
        for node in others:
            self.cluster.kill([node])
            data_folders.swap([node])
            self.stage.ride_out([dead, node])
            self.cluster.start([node])
            self.cluster.await_health(node)
        self.cluster.start([dead])

    def stop_cleanly(self, nodes: list[Node]) -> None:
        signalled = now()
        self.cluster.kill(nodes, SIGTERM)
        self.record.stops += [Span(node.name, signalled, now()) for node in nodes]

    def restart_two_beside_a_dead_site(self) -> None:
        """No leader is left to confirm them, so the two that stayed up must vouch for them."""
        dead, *two, _, _ = self.shuffled()
        self.cluster.kill([dead])
        self.stage.ride_out([dead])
        self.stop_cleanly(two)
        self.cluster.start(two)
        self.stage.ride_out([dead, *two])
        self.cluster.start([dead])

    def restart_onto_old_clean_copies(self) -> None:
        """Two return as they were at an earlier clean stop, beside two attesters of that stop.

        The one node that has the last writes is dead. If the attesters vouched, those would be lost.
        """
        cluster, (dead, *two, _, _) = self.cluster, self.shuffled()
        self.stop_cleanly(two)
        data_folders.copy(two)
        cluster.start(two)
        cluster.settle()
        cluster.cut_off(attesters := cluster.others([dead, *two]))
        self.stage.ride_out(attesters)
        cluster.kill([dead])
        self.stop_cleanly(two)
        data_folders.swap(two)
        cluster.heal()
        cluster.start(two)
        with self.trouble("one dead and two old", [dead, *two], cluster.nodes):
            self.stage.ask_late(two + attesters)
        cluster.start([dead])


def perform(lab: Lab, record: HealthRecord) -> None:
    trial = Trial(cluster := lab.found(record, lab.metro(5)), record, lab.options.seed)
    cluster.command_timeout_s = COMMAND_TIMEOUT_S
    for node in cluster.nodes:
        cluster.move(pinned_log(node.site), node.site, "--pin")
    later = [trial.cut_off_two, trial.cut_one_way, trial.drain_two_at_once, trial.trust_healthz]
    later += [trial.restart_two_beside_a_dead_site, trial.restart_onto_old_clean_copies]
    probes = [partial(trial.probe, node) for node in cluster.nodes]
    users = [trial.stage.user(node).use_log for node in cluster.nodes * 3]
    with repeating([*probes, *users], pause_s=0.02):
        for fault in [trial.kill_two_and_then_three, *lab.dice.sample(later, len(later))]:
            fault()
            cluster.settle()
            cluster.wait_for_repair()
    ending = Ending(cluster, lab.dice)
    for log in trial.stage.logs:
        ending.read(log, "read", EVERYTHING)
