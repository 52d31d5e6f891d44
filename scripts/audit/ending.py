"""The last reads, once the faults and the load have ended."""

import random
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, sites_of
from record import Call, Json, Whereabouts, is_open, now
from targets import (
    CART_IDS,
    DOOR,
    HALL,
    PANTRY,
    REGISTERS,
    SALE_HALL,
    WATCHED,
    pinned_log,
)
from users import User

ORDERS_END_WITHIN_S = 60
EVERYTHING = {"limit": 1_000_000}


class Ending:
    def __init__(self, cluster: Cluster, dice: random.Random) -> None:
        self.cluster, self.record, self.dice = cluster, cluster.record, dice
        self.pins = {pinned_log(site): site for site in sites_of(cluster.nodes)}

    def read(self, target: str, method: str, args: Json = None) -> Json:
        reader = User(self.cluster, self.dice.choice(self.cluster.nodes), [], target)
        answer = reader.insist(Call(target, method, args or {}, "read"))
        self.record.final[f"{target}/{method}"] = answer.body
        if site := self.pins.get(target):
            self.record.whereabouts.append(Whereabouts("pin", target, [site], [answer.owner]))
        return answer.outcome

    def finish_orders(self, orders: Iterable[str]) -> None:
        """Reads each until it has ended. A check finds those that never do."""
        deadline = now() + ORDERS_END_WITHIN_S

        def finish(order: str) -> None:
            while is_open(self.read(order, "status")) and now() < deadline:
                time.sleep(0.2)

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(finish, orders))

    def read_the_shop(self) -> None:
        self.read(SALE_HALL, "sold", EVERYTHING)
        self.read(SALE_HALL, "counts")
        for cart in CART_IDS:
            self.read(f"cart/{cart}", "tickets")

    def read_everything(self) -> None:
        targets = {call.target for call in self.record.calls}
        self.finish_orders(target for target in targets if target.startswith("checkout/"))
        with ThreadPoolExecutor(16) as pool:
            self.record.rings_before_the_lull = self.read(DOOR, "progress")["admitted"]
            # Nobody calls the hall now, so only its timer can tell the watchers of the last lapses.
            time.sleep(3)
            self.record.watched_after_the_lull = [
                (stream.node, stream.target, stream.last)
                for stream in self.record.streams
                if stream.cut is None
            ]
            logs = [target for target in targets if target.startswith("log/")]
            list(pool.map(lambda log: self.read(log, "read", EVERYTHING), logs))
        for target, method in WATCHED + [(register, "get") for register in REGISTERS]:
            self.read(target, method)
        self.read(DOOR, "progress")
        self.read(PANTRY, "items")
        self.read(HALL, "sold", EVERYTHING)
        self.read_the_shop()
