"""What every fault needs: a choice of victims, and calls that are aimed at the fault."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial

from client import Client
from cluster import Cluster, in_region, sites_of
from local_cluster import Node, until
from record import Call, Span, now
from repeating import repeating
from targets import HALL, REGISTERS, ROAMING_LOGS
from users import User, append, calls_of, unique

OUTLASTS_SNAPSHOTS_S = 2.1


class Stage:
    def __init__(self, cluster: Cluster, pinned_logs: list[str], seed: int) -> None:
        self.cluster, self.record, self.dice = cluster, cluster.record, random.Random(seed)
        self.logs = pinned_logs + ROAMING_LOGS
        self.pool = ThreadPoolExecutor(256)
        self.hit: list[str] = []
        """The sites that the present fault chose, for its line of the report."""

    def neighbours(self, count: int) -> list[list[Node]]:
        """The nodes of some sites of one region, which therefore share shards."""
        region = in_region(self.cluster.nodes, self.dice.choice(["nyc", "lon"]))
        self.hit = self.dice.sample(sites_of(region), count)
        return [[node for node in region if node.site == site] for site in self.hit]

    def one_site(self) -> list[Node]:
        return self.neighbours(1)[0]

    def two_sites(self) -> list[Node]:
        first, second = self.neighbours(2)
        return first + second

    def user(self, node: Node) -> User:
        return User(self.cluster, node, self.logs, str(self.dice.random()))

    def ride_out(self, victims: list[Node]) -> None:
        """Times how long each object takes to answer without the victims."""
        began, gateways = now(), self.cluster.others(victims)

        def probe(call: Call, node: Node) -> None:
            client = Client(self.record.calls)
            until(f"{call.target} answers", lambda: client.send(node, call).is_definite)
            self.record.outages.append(Span(call.target, began, now()))

        calls = [
            Call(HALL, "counts", {}, "read"),
            *(Call(register, "get", {}, "read") for register in REGISTERS),
            *(append(log, unique("k")) for log in self.logs),
        ]
        list(self.pool.map(probe, calls, self.dice.choices(gateways, k=len(calls))))

    def ask_late(self, victims: list[Node]) -> None:
        """Calls the victims about logs that have grown since they last heard."""
        for node in victims:
            for call in calls_of(self.logs):
                self.pool.submit(Client(self.record.calls).send, node, call)
        time.sleep(0.3)

    def repeating(
        self, act: Callable[[User], object], nodes: list[Node]
    ) -> AbstractContextManager[None]:
        """Meanwhile a user at each of the nodes does this again and again."""
        return repeating([partial(act, self.user(node)) for node in nodes], pause_s=0.002)
