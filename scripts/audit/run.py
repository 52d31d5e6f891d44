"""One recorded run: set the objects up, load them from every site, inflict the faults, and end."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle

import aftermath
import faults
import placements
from cluster import Cluster
from ending import Ending
from faults.stage import Stage
from local_cluster import Stuck
from pantry import Pantry
from record import Call, Export, now
from repeating import Act, repeating
from targets import (
    CART_IDS,
    DOOR,
    DOOR_BUYERS,
    HALL,
    HALL_SEATS,
    PANTRY,
    REGISTERS,
    ROAMING_LOGS,
    SALE_HALL,
    SALE_QUEUE,
    WATCHED,
    pinned_log,
)
from users import User
from watcher import watch

USERS = 50
EXPORT_EVERY_S = 5


class Run:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.record, self.seed = cluster, cluster.record, seed
        self.homes = {node.site: node for node in cluster.nodes}
        self.logs = [pinned_log(site) for site in self.homes]
        self.dice = random.Random(seed)

    def user(self, site: str, name: object) -> User:
        return User(self.cluster, self.homes[site], self.logs, f"{self.seed} {site} {name}")

    def perform(self, menu: faults.Menu, seconds: float, only: list[str]) -> None:
        placements.try_from_every_node(self.cluster)
        self.set_up()
        with repeating([self.export_the_logs]):
            with repeating(self.load()):
                stage = Stage(self.cluster, self.logs, self.seed)
                faults.inflict_all(stage, menu, now() + seconds, only)
            Ending(self.cluster, self.dice).read_everything()
        aftermath.try_the_sites(self.cluster, founders=list(self.homes))
        aftermath.call_the_removed(self.cluster, self.logs)
        aftermath.reuse_keys(self.cluster, self.dice)
        aftermath.reuse_a_key_for_a_long_number(self.cluster)

    def set_up(self) -> None:
        office = self.user("nyc1", "office")
        office.write(HALL, "create", seats=HALL_SEATS)
        office.write(SALE_HALL, "create", seats=10**9)
        # The queue asks for its hall once. After `pace`, the answer would pass for an extra ring.
        office.write(DOOR, "guard_hall")
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.wait_at_the_door, range(DOOR_BUYERS)))
        office.write(DOOR, "pace", per_second=1)
        for site, node in self.homes.items():
            office.write(pinned_log(site), "append", value=site)
            self.cluster.move(pinned_log(site), site, "--pin")
            for target, method in WATCHED:
                args = [self.cluster, node, target, method, f"{self.seed} {site} {target}"]
                threading.Thread(target=watch, args=args, daemon=True).start()

    def wait_at_the_door(self, buyer: int) -> None:
        self.user("nyc1", buyer).write(DOOR, "join", buyer=str(buyer))

    def load(self) -> list[Act]:
        births: dict[str, Call] = {}
        hands = [self.user(site, "pantry") for site in self.dice.sample(list(self.homes), 10)]
        return [
            *(self.user(site, n).act for n, site in zip(range(USERS), cycle(self.homes))),
            *(partial(self.user(site, "born").race_to_give_birth, births) for site in self.homes),
            *(self.user(site, "reserved").race_for_a_reserved_id for site in self.homes),
            *[self.move_something] * 2,
            Pantry(hands, self.seed).turn_a_stretch_over,
        ]

    def move_something(self) -> None:
        shop = [SALE_HALL, SALE_QUEUE, f"cart/{CART_IDS[0]}"]
        target = self.dice.choice([HALL, DOOR, PANTRY, *REGISTERS, *ROAMING_LOGS, *shop])
        # A move may fail while its ends are down. What counts is that nothing is lost.
        with suppress(Stuck):
            self.cluster.move(target, self.dice.choice(self.cluster.nodes).site)
        time.sleep(0.3)

    def export_the_logs(self) -> None:
        began = now()
        # An export may give up during a fault. One that succeeds must be whole.
        with suppress(Stuck):
            lines = self.cluster.run("export", "--class", "log", "-").splitlines()
            self.record.exports.append(Export(began, lines))
        time.sleep(EXPORT_EVERY_S)
