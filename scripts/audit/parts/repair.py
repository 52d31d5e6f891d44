"""A log that is written fast all along, while it is moved and loses four of its five copies.

A copy of it takes longer than a leader's log lasts at this rate. The last read is answered from
copies that repair made.
"""

import random
import time
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from client import Client
from cluster import Cluster
from faults import data_folders
from lab import Lab
from local_cluster import Node, Stuck, until
from record import Call, Crowd, Json, Record, now
from repeating import repeating
from users import User, unique

LOG = "log/busy"
VALUE_BYTES, VALUES_IN_A_PAGE = 64 << 10, 100
FIRST_BYTES, BYTES_PER_S, WRITERS = 256 << 20, 8 << 20, 8
PATIENCE_S = 90


@dataclass
class Repair:
    lost: list[str]
    """The sites that are dead for good."""
    began: float
    ended: float = 0
    copies: list[str] = field(default_factory=list)
    is_healthy: bool = False


@dataclass
class RepairRecord(Record):
    repairs: list[Repair] = field(default_factory=list)
    written: list[float] = field(default_factory=list)
    """When each append was acknowledged."""


def value_of(name: str) -> str:
    return f"{name}:{random.Random(name).randbytes(VALUE_BYTES // 2).hex()}"


def name_of(value: str) -> str:
    name = value.partition(":")[0]
    return name if value == value_of(name) else f"{name}, garbled"


class Trial:
    def __init__(self, cluster: Cluster, record: RepairRecord, dice: random.Random) -> None:
        self.cluster, self.record, self.dice = cluster, record, dice
        self.crowd, self.alive = Crowd(LOG), list(cluster.nodes)
        record.crowds.append(self.crowd)

    def append(self, client: Client, pace_s: float) -> None:
        """Only a value's name is recorded, as for a crowd's posts."""
        name = unique("v")
        call = Call(LOG, "append", {"value": value_of(name)}, "write", name)
        send = client.send(node := self.dice.choice(self.alive), call)
        client.calls.clear()
        seconds = self.record.elapsed(send.sent, send.answered)
        if send.status == 200:
            self.crowd.posts.append((name, send.outcome, seconds))
            self.record.written.append(send.answered)
        elif self.record.was_down(node.name, send.sent, send.answered):
            self.crowd.posts.append((name, "503 unknown", 0))
        else:
            self.crowd.posts.append((name, f"{send.status} {send.body.get('outcome')}", seconds))
        time.sleep(max(0, send.sent + pace_s - now()))

    def writers(self, pace_s: float) -> list[partial[None]]:
        return [partial(self.append, Client([]), pace_s) for _ in range(WRITERS)]

    def inspect(self) -> Json:
        with suppress(Stuck):
            return self.cluster.ask("inspect", *LOG.split("/"))
        return None

    def holders(self) -> list[Node]:
        """The owner comes first."""
        found = until("the log is found", self.inspect)
        nodes = [node for node in self.alive if node.site in found["copies"]]
        return sorted(nodes, key=lambda node: node.name != found["owner"])

    def destroy(self, nodes: list[Node]) -> None:
        self.alive = [node for node in self.alive if node not in nodes]
        self.cluster.kill(nodes)
        data_folders.swap(nodes)

    def await_repair(self) -> bool:
        lost = [node.site for node in self.cluster.others(self.alive)]
        self.record.repairs.append(repair := Repair(lost, now()))

        def is_done() -> bool:
            repair.copies = (self.inspect() or {}).get("copies", [])
            repair.is_healthy = all(node.is_healthy() for node in self.alive)
            return repair.is_healthy and len(set(repair.copies) - set(lost)) >= 5

        with suppress(Stuck):
            until("the log has five copies", is_done, PATIENCE_S, pause_s=0.5)
        repair.ended = now()
        appends = sum(repair.began < at for at in self.record.written)
        rate = appends * VALUE_BYTES / (repair.ended - repair.began) / 2**20
        print(f"{repair.began:6.1f} to {repair.ended:5.1f} s  repair, under {rate:.1f} MiB/s")
        return repair.ended - repair.began < PATIENCE_S

    def suffer(self) -> None:
        first_site = self.holders()[0].site
        target = self.dice.choice([node for node in self.alive if node.site != first_site])
        move = self.cluster.attempt("move", *LOG.split("/"), target.site, "--pin")
        print(f"{move.began:6.1f} to {move.ended:5.1f} s  move")
        owner, lost, emptied, other, _ = self.holders()
        self.destroy([lost, emptied])
        self.cluster.start([emptied])
        self.alive = [*self.alive, emptied]
        # Without the repair, two more losses would be beyond the promise.
        if self.await_repair():
            self.cluster.await_health(emptied)
            self.destroy([owner, other])

    def read_back(self) -> None:
        reader, kept = User(self.cluster, self.alive[0], [], "reader"), self.crowd.kept
        reader.client = Client([])
        while page := reader.insist(
            Call(LOG, "read", {"from": len(kept), "limit": VALUES_IN_A_PAGE}, "read")
        ).outcome:
            kept += map(name_of, page)
            reader.client.calls.clear()


def perform(lab: Lab, record: RepairRecord) -> None:
    trial = Trial(lab.found(record, lab.metro(8)), record, lab.dice)
    trial.cluster.move(LOG, "nyc1", "--pin")
    with repeating(trial.writers(pace_s=0)):
        until("the log is large", lambda: len(record.written) * VALUE_BYTES > FIRST_BYTES)
    with repeating(trial.writers(pace_s=WRITERS * VALUE_BYTES / BYTES_PER_S)):
        trial.suffer()
    trial.read_back()
