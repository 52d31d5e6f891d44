"""What the clients do. Every value that they write is unique, so each can be traced."""

import itertools
import random
import time
from collections import defaultdict
from collections.abc import Iterator

from client import Client
from cluster import Cluster, region_of
from local_cluster import Node, until
from record import Call, Json, Mode, Send, now
from targets import (
    CART_IDS,
    DOOR,
    HALL,
    REGISTERS,
    ROAMING_LOGS,
    SALE,
    SALE_HALL,
    SALE_QUEUE,
)

BIRTH_EVERY_S = 2
_numbers = itertools.count()


def unique(prefix: str) -> str:
    return f"{prefix}{next(_numbers)}"


def append(log: str, key: str | None = None) -> Call:
    return Call(log, "append", {"value": unique("v")}, "write", key)


def calls_of(logs: list[str]) -> Iterator[Call]:
    """An owner read, a snapshot read and a write of each log."""
    for log in logs:
        yield from (Call(log, "length", {}, "read"), Call(log, "length", {}, "snapshot"))
        yield append(log)


class User:
    """One session, at home on one node."""

    def __init__(self, cluster: Cluster, home: Node, logs: list[str], seed: str) -> None:
        self.cluster, self.home, self.logs = cluster, home, logs
        self.client, self.dice = Client(cluster.record.calls), random.Random(seed)
        self.versions: dict[str, int] = defaultdict(int)
        self.lengths: dict[str, int] = defaultdict(int)
        self.keyed: list[Call] = []

    def anywhere(self) -> Node:
        return self.dice.choice(self.cluster.nodes)

    def send(self, call: Call, node: Node | None = None) -> Send:
        send = self.client.send(node or self.home, call)
        if send.is_definite:
            self.versions[call.target] = max(self.versions[call.target], send.version)
        return send

    def insist(self, call: Call) -> Send:
        if not self.send(call).is_definite:
            until(f"{call} is answered", lambda: self.send(call, self.anywhere()).is_definite)
        assert call.answer
        return call.answer

    def write(self, target: str, method: str, **args: Json) -> Send:
        self.keyed.append(Call(target, method, args, "write", unique("key")))
        return self.insist(self.keyed[-1])

    def append(self, log: str) -> None:
        self.write(log, "append", value=unique("v"))

    def read(self, target: str, method: str, **args: Json) -> Send:
        mode: Mode = "read" if self.dice.random() < 0.5 else "snapshot"
        # Half go without the session's version, which would otherwise hide a stale copy.
        floor = self.versions[target] if self.dice.random() < 0.5 else 0
        node = self.anywhere() if floor and self.dice.random() < 0.2 else self.home
        return self.send(Call(target, method, args, mode, min_version=floor), node)

    def use_log(self) -> None:
        near = [log for log in self.logs if region_of(self.home.site) in log]
        log = self.dice.choice(self.dice.choice([near or self.logs, self.logs, ROAMING_LOGS]))
        luck = self.dice.random()
        if luck < 0.4:
            self.send(append(log, unique("key") if luck < 0.1 else None))
        elif luck < 0.5:
            self.append(log)
        else:
            start = max(0, self.lengths[log] - 2)
            if (tail := self.read(log, "read", **{"from": start})).status == 200:
                self.lengths[log] = max(self.lengths[log], start + len(tail.outcome))

    def use_register(self) -> None:
        register, luck = self.dice.choice(REGISTERS), self.dice.random()
        if luck < 0.04:
            self.write(register, "delete")
        elif luck < 0.2:
            self.write(register, "put", value=unique("v"))
        elif (seen := self.read(register, "get")).status == 200 and luck < 0.5:
            self.write(register, "cas", expect=seen.outcome, value=unique("v"))

    def race_for_seats(self) -> None:
        buyer, first = unique("buyer"), int(now() * 3) + self.dice.randrange(12)
        seats = list(range(first, first + self.dice.randint(1, 2)))
        self.read(HALL, "seat", seat=max(0, first - self.dice.randrange(20)))
        self.read(HALL, "counts")
        held = self.write(HALL, "hold", buyer=buyer, seats=seats, ttl_ms=self.dice.randint(50, 900))
        if held.status == 200 and (luck := self.dice.random()) < 0.5:
            time.sleep(luck)
            self.write(HALL, "buy" if luck < 0.3 else "release", buyer=buyer, seats=seats)

    def check_out(self, buyer: str = "", card: str = "card") -> None:
        buyer = buyer or unique("")
        self.write(SALE_QUEUE, "join", buyer=buyer)
        self.write(SALE_QUEUE, "admit", count=100)
        seats = [int(buyer)]
        self.write(SALE_HALL, "hold", buyer=buyer, seats=seats, ttl_ms=600_000)
        self.write(
            f"checkout/{buyer}~order",
            "start",
            sale=SALE,
            seats=seats,
            card=card,
            cart=self.dice.choice(CART_IDS),
            pay_within_ms=self.dice.choice([500, 60_000]),
        )

    def look_at_the_door(self) -> None:
        self.read(DOOR, "progress")

    def repeat_a_key(self) -> None:
        if self.keyed:
            self.send(self.dice.choice(self.keyed), self.anywhere())

    def act(self) -> None:
        acts = [self.use_log, self.use_register, self.race_for_seats, self.repeat_a_key]
        self.dice.choices([*acts, self.look_at_the_door, self.check_out], [60, 25, 8, 6, 4, 1])[0]()
        time.sleep(0.005)

    def race_to_give_birth(self, shared: dict[str, Call]) -> None:
        """All sites first write one id at the same instant, by turns under one key."""
        time.sleep(BIRTH_EVERY_S - now() % BIRTH_EVERY_S)
        turn = round(now() / BIRTH_EVERY_S)
        log = f"log/born-{turn}"
        if turn % 2:
            self.send(shared.setdefault(log, Call(log, "append", {"value": log}, "write", log)))
        self.send(append(log))

    def race_for_a_reserved_id(self) -> None:
        """All sites read a new id or are refused by it, so that it is reserved and drawn about.

        Then, or meanwhile, each tries to be the first to write it.
        """
        time.sleep(BIRTH_EVERY_S - now() % BIRTH_EVERY_S)
        register = f"register/reserved-{round(now() / BIRTH_EVERY_S)}"
        for _ in range(self.dice.randint(2, 4)):
            time.sleep(self.dice.random() / 4)
            refused = Call(register, "cas", {"expect": "never", "value": unique("v")}, "write")
            self.send(self.dice.choice([Call(register, "get", {}, "read"), refused]))
        self.write(register, "cas", expect=None, value=unique("v"))
        self.read(register, "get")
