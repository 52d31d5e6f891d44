"""One recorded run: found a cluster, load it from every site, inflict the faults, read it all."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle

from cluster import Cluster, now
from faults import Faults
from local_cluster import Stuck, until
from pantry import PANTRY, Pantry
from record import Call, Json, Record, Span
from users import (
    DOOR,
    DOOR_BUYERS,
    HALL,
    HALL_SEATS,
    REGISTERS,
    ROAMING_LOGS,
    SALE,
    User,
    pinned_log,
)
from watcher import watch

USERS = 50
WATCHED = [(HALL, "counts"), (REGISTERS[0], "get"), (ROAMING_LOGS[0], "length")]
FINAL_STAGES = ("sold", "failed", "refunded")
EVERYTHING = {"limit": 1_000_000}


def note_stalls(record: Record) -> None:
    while True:
        began = now()
        time.sleep(0.02)
        if now() - began > 0.1:
            record.stalls.append(Span("recorder", began + 0.02, now()))


class Session:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.record, self.seed = cluster, cluster.record, seed
        self.homes = {node.site: node for node in cluster.nodes}
        self.logs = [pinned_log(site) for site in self.homes]
        self.ending = threading.Event()
        self.dice = random.Random(seed)

    def user(self, site: str, name: object) -> User:
        return User(self.cluster, self.homes[site], self.logs, f"{self.seed} {site} {name}")

    def run(self, seconds: float, only: list[str]) -> None:
        threading.Thread(target=note_stalls, args=[self.record], daemon=True).start()
        self.set_up()
        births: dict[str, Call] = {}
        acts = [self.user(site, n).act for n, site in zip(range(USERS), cycle(self.homes))]
        acts += [partial(self.user(s, "born").race_to_give_birth, births) for s in self.homes]
        acts += [self.move_something] * 2
        hands = [self.user(site, "pantry") for site in self.dice.sample(list(self.homes), 10)]
        acts.append(Pantry(hands, self.seed).turn_a_stretch_over)
        with ThreadPoolExecutor(len(acts)) as pool:
            loops = [pool.submit(self.repeat, act) for act in acts]
            try:
                self.inflict_faults(now() + seconds, only)
            finally:
                self.ending.set()
        for loop in loops:
            loop.result()
        self.read_everything()

    def repeat(self, act: Callable[[], None]) -> None:
        while not self.ending.is_set():
            act()

    def set_up(self) -> None:
        office = self.user("nyc1", "office")
        office.write(HALL, "create", seats=HALL_SEATS)
        office.write(f"seatmap/{SALE}", "create", seats=10**9)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.wait_at_the_door, range(DOOR_BUYERS)))
        office.write(DOOR, "pace", per_second=1)
        for site, node in self.homes.items():
            office.write(pinned_log(site), "append", value=site)
            self.cluster.run("move", *pinned_log(site).split("/"), site, "--pin")
            for target, method in WATCHED:
                args = [self.cluster, node, target, method, f"{self.seed} {site} {target}"]
                threading.Thread(target=watch, args=args, daemon=True).start()

    def wait_at_the_door(self, buyer: int) -> None:
        self.user("nyc1", buyer).write(DOOR, "join", buyer=str(buyer))

    def move_something(self) -> None:
        shop = [f"seatmap/{SALE}", f"queue/{SALE}", "cart/cart0"]
        target = self.dice.choice([HALL, DOOR, PANTRY, *REGISTERS, *ROAMING_LOGS, *shop])
        # A move may fail while its ends are down. What counts is that nothing is lost.
        with suppress(Stuck):
            self.cluster.run("move", *target.split("/"), self.dice.choice(self.cluster.nodes).site)
        time.sleep(0.3)

    def inflict_faults(self, deadline: float, only: list[str]) -> None:
        faults = Faults(self.cluster, self.logs, self.seed)
        plan = faults.deck()
        for change in faults.add_a_site, faults.remove_a_site, faults.declare_lost:
            plan.insert(faults.dice.randint(len(plan) // 2, len(plan)), change)
        # While the sites are still those of the topology.
        plan.insert(0, faults.lose_a_confined_copy)
        if only:
            plan = [getattr(faults, name) for name in only]
        while plan:
            faults.inflict(plan.pop(0))
            time.sleep(faults.dice.uniform(0, 1))
            if not plan and now() < deadline:
                plan = faults.deck()[:1]

    def read_last(self, target: str, method: str, args: Json = None) -> Json:
        reader = User(self.cluster, self.dice.choice(self.cluster.nodes), self.logs, target)
        answer = reader.insist(Call(target, method, args or {}, "read"))
        self.record.final[f"{target}/{method}"] = answer.body
        site = target.removeprefix(pinned_log(""))
        if any(node.site == site for node in self.cluster.nodes):
            self.record.owners.append((site, reader.client.owner))
        return answer.outcome

    def finish_order(self, order: str) -> None:
        until(f"{order} ends", lambda: self.read_last(order, "status")["stage"] in FINAL_STAGES)

    def read_everything(self) -> None:
        targets = {call.target for call in self.record.calls}
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.finish_order, (t for t in targets if t.startswith("checkout/"))))
            self.record.final["rings"] = self.read_last(DOOR, "progress")["admitted"]
            # Nobody calls the hall now, so only its timer can tell the watchers of the last lapses.
            time.sleep(3)
            self.record.final["watched"] = {
                f"{stream.node} {stream.target}": stream.ids[-1] if stream.ids else stream.after
                for stream in self.record.streams
                if stream.cut is None
            }
            logs = [target for target in targets if target.startswith("log/")]
            list(pool.map(lambda log: self.read_last(log, "read", EVERYTHING), logs))
        for target, method in WATCHED + [(register, "get") for register in REGISTERS]:
            self.read_last(target, method)
        self.read_last(DOOR, "progress")
        self.read_last(PANTRY, "items")
        for hall in HALL, f"seatmap/{SALE}":
            self.read_last(hall, "sold", EVERYTHING)
        for cart in range(3):
            self.read_last(f"cart/cart{cart}", "tickets")
