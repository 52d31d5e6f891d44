"""An export under checkouts, moves and a failover, imported beside the same payment server.

The record is that of the restored cluster. The old one sells on after the export, as it would
before a disaster, so the payment server has seen more than the file holds.
"""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field, replace
from http.client import HTTPException
from pathlib import Path
from signal import SIGKILL
from threading import Thread

import payments
from cluster import Cluster
from ending import EVERYTHING, Ending
from lab import Lab
from local_cluster import Stuck, until
from record import Call, Command, Json, Record, Stream
from repeating import repeating
from targets import CART_IDS, ROAMING_LOGS, SALE_HALL, SALE_QUEUE
from users import User, append, unique
from watcher import follow

BUYERS, SAMPLE = 150, 40
SHOP = [SALE_HALL, SALE_QUEUE, *(f"cart/{cart}" for cart in CART_IDS)]
BORN_TOO_LATE = "log/born-after-the-export"
CLOCK_OFFSETS_S = [-12 * 3600, -3600, -8, 8, 3600, 31 * 86_400]
"""A clock that is over a day slow rejects new certificates, so its node would count as down."""
SECOND_CARD = "another card"


@dataclass
class RestoreRecord(Record):
    old: Record = field(default_factory=Record)
    """The cluster that was exported."""
    again: Record = field(default_factory=Record)
    """A cluster that was restored from the same file, after this one."""
    repeats: list[tuple[Json, Call]] = field(default_factory=list)
    """The old cluster's result for a keyed write from before the export, and the write's repeat."""
    revived: dict[str, Json] = field(default_factory=dict)
    """What each object read as, after it was deleted and the file was imported a second time."""
    payments_of_the_second_import: list[str] = field(default_factory=list)

    @property
    def export(self) -> Command:
        return self.old.commands[-1]


def highest_versions(record: Record) -> dict[str, int]:
    return {target: pairs[-1][1].version for target, pairs in record.answered().items()}


def user_of(cluster: Cluster, dice: random.Random) -> User:
    return User(cluster, dice.choice(cluster.nodes), ROAMING_LOGS, str(dice.random()))


def despite_a_failover(
    cluster: Cluster, dice: random.Random, site: str, verb: str, file: Path
) -> None:
    """One clock is wrong too. The command may give up, and is then run again, as the manual says."""
    cluster.shift_clocks([dice.choice(cluster.nodes)], dice.choice(CLOCK_OFFSETS_S))
    victims = [node for node in cluster.nodes if node.site == site]
    delay_s, length_s, luck = dice.uniform(0, 0.25), dice.uniform(0.5, 2), dice.random()
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(until, f"{verb} ends", lambda: cluster.attempt(verb, file).succeeded)
        time.sleep(delay_s)
        if luck < 0.5:
            cluster.kill(victims)
            time.sleep(length_s)
            cluster.start(victims)
        elif luck < 0.75:
            with cluster.pausing(victims):
                time.sleep(length_s)
        else:
            cluster.cut_off(victims)
            time.sleep(length_s)
            cluster.heal()
        running.result()
    cluster.settle()


def export_under_load(cluster: Cluster, dice: random.Random, file: Path) -> None:
    def move_something() -> None:
        with suppress(Stuck):
            cluster.move(dice.choice(SHOP + ROAMING_LOGS), dice.choice(cluster.nodes).site)

    office = user_of(cluster, dice)
    office.write(SALE_HALL, "create", seats=10**9)
    buyers = [user_of(cluster, dice).check_out for _ in range(BUYERS)]
    scribes = [lambda log=log: user_of(cluster, dice).append(log) for log in ROAMING_LOGS]
    with repeating([*buyers, *scribes, move_something, move_something], pause_s=0.01):
        time.sleep(4)
        owner = cluster.ask("inspect", *dice.choice(SHOP).split("/"))["site"]
        despite_a_failover(cluster, dice, owner, "export", file)
        time.sleep(1.5)
        office.append(BORN_TOO_LATE)


class Restored:
    def __init__(self, cluster: Cluster, record: RestoreRecord, dice: random.Random) -> None:
        self.cluster, self.record, self.dice = cluster, record, dice
        self.starts = [call for call in record.old.calls if call.method == "start"]
        self.ending, self.pool = Ending(cluster, dice), ThreadPoolExecutor(SAMPLE)

    def user(self) -> User:
        return user_of(self.cluster, self.dice)

    def sample(self, calls: list[Call]) -> list[Call]:
        return self.dice.sample(calls, min(len(calls), SAMPLE))

    def read_everything(self) -> None:
        self.ending.finish_orders(start.target for start in self.starts)
        # The carts hear last.
        time.sleep(2)
        self.ending.read_the_shop()
        for log in [*ROAMING_LOGS, BORN_TOO_LATE]:
            self.ending.read(log, "read", EVERYTHING)

    def resume_sessions(self) -> None:
        """Old clients come back with the versions that they saw, and with their keys."""
        seen = highest_versions(self.record.old)
        for log in [*ROAMING_LOGS, BORN_TOO_LATE]:
            user, stream = self.user(), Stream("", log, seen[log])
            user.send(Call(log, "length", {}, "snapshot", min_version=seen[log]))
            Thread(target=self.watch, args=[user, stream], daemon=True).start()
            user.append(log)
        early = self.record.export.began
        firsts = [c for c in self.record.old.calls if c.answer and c.answer.answered < early]
        for first in self.sample([call for call in firsts if call.method in ("append", "hold")]):
            assert first.answer
            self.user().insist(repeat := replace(first, sends=[]))
            self.record.repeats.append((first.answer.outcome, repeat))

    def watch(self, user: User, stream: Stream) -> None:
        with suppress(OSError, HTTPException):
            follow(self.cluster, user.home, stream, "length")

    def order_again(self) -> None:
        """Buyers whose orders the file lacks order again, under the same ids, with other cards."""
        lost = [s for s in self.starts if not self.record.final[f"{s.target}/status"]["result"]]
        lost = self.sample(lost)
        buyers = [str(start.args["seats"][0]) for start in lost]
        list(self.pool.map(lambda buyer: self.user().check_out(buyer, SECOND_CARD), buyers))
        until(
            "a new order is charged",
            lambda: any(payment.card == SECOND_CARD for payment in self.record.payments),
        )
        time.sleep(1)

    def import_again(self, file: Path) -> None:
        """Deletes the orders that were under way in the file, and a log, and imports it again."""
        began = self.record.export.began
        kept = [s for s in self.starts if self.record.final[f"{s.target}/status"]["result"]]
        kept.sort(key=lambda start: abs(start.began - began))
        reads = {start.target: "status" for start in kept[:SAMPLE]} | {ROAMING_LOGS[0]: "length"}
        list(self.pool.map(lambda target: self.user().write(target, "delete"), reads))
        earlier = len(self.record.payments)
        self.cluster.attempt("import", file)
        time.sleep(1)
        for target, method in reads.items():
            self.record.revived[target] = (
                self.user().insist(Call(target, method, {}, "read")).outcome
            )
        self.record.payments_of_the_second_import = [
            json.dumps([payment.path, payment.reference])
            for payment in self.record.payments[earlier:]
            if f"checkout/{payment.reference.split('/')[0]}" in reads
        ]


def restore_once_more(lab: Lab, record: RestoreRecord, file: Path) -> None:
    """Its payments go to a server of its own, since the orders were settled by the last restore."""
    cluster = lab.found(record.again, lab.world(), payments.serve(record.again, lab.options.seed))
    cluster.run("import", file)
    cluster.run("resume")
    for log in [*ROAMING_LOGS, BORN_TOO_LATE]:
        user_of(cluster, lab.dice).insist(append(log, unique("key")))


def perform(lab: Lab, record: RestoreRecord) -> None:
    payment_url, file = payments.serve(record, lab.options.seed), lab.folder / "export.jsonl"
    old = lab.found(record.old, lab.world(), payment_url)
    export_under_load(old, lab.dice, file)
    old.stop(SIGKILL)
    new = lab.found(record, lab.world(), payment_url)
    despite_a_failover(new, lab.dice, lab.dice.choice(new.nodes).site, "import", file)
    new.run("resume")
    restored = Restored(new, record, lab.dice)
    restored.read_everything()
    stages = [record.final[f"{start.target}/status"]["result"] for start in restored.starts]
    for command in record.old.commands + record.commands:
        verdict = "succeeded" if command.succeeded else command.output[-200:]
        print(f"{command.began:6.1f} to {command.ended:5.1f} s  {command.verb}: {verdict}")
    print(f"{len(stages)} orders, of which {sum(map(bool, stages))} were in the file")
    restored.resume_sessions()
    restored.import_again(file)
    restored.order_again()
    new.stop(SIGKILL)
    restore_once_more(lab, record, file)
