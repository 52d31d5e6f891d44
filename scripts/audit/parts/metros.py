"""Two nodes a site, in a small metro whose fifth site is overseas, and readers over there.

Near members die, leaders limp, and the nodes that hold the readers' copies fail.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial

from cluster import in_region, metric
from ending import EVERYTHING, Ending
from faults import data_folders, inflict
from faults.stage import OUTLASTS_SNAPSHOTS_S, Stage
from lab import Lab
from local_cluster import Node, until
from record import Call, Record, Span, now
from repeating import repeating
from targets import pinned_log
from users import User, unique

SITES = ["nyc1", "nyc2", "nyc3", "nyc4", "lon1", "lon2", "lon3", "lon4", "lon5"]
SHARED_LOGS = [f"log/shared-{number}@nyc{number % 4 + 1}" for number in range(40)]
"""So many that no node reads one often enough to keep a copy of its own."""
THIN_FOR_S, WATCH_S = 5, 2
COPIED_WITHIN_S = 5
LAPSES, LAPSE_S = 8, 0.5


@dataclass
class Limp:
    node: str
    state: str
    """As `roost status` gave it after the last lapse."""
    leads: int


@dataclass
class MetrosRecord(Record):
    limps: list[Limp] = field(default_factory=list)
    calm: Span = field(default_factory=lambda: Span("", 0, 0))
    """When London should have held every shared log."""
    reads_at_holders: float = 0


class Trial(Stage):
    record: MetrosRecord

    def named(self, name: str) -> Node:
        return next(node for node in self.cluster.nodes if node.name == name)

    def owner(self, log: str) -> Node:
        return self.named(self.cluster.ask("inspect", *log.split("/"))["owner"])

    def use_shared_log(self, user: User) -> None:
        """New York writes, from several sites. London reads, half of the time in a session."""
        log = user.dice.choice(SHARED_LOGS)
        if user.home.site.startswith("nyc"):
            user.append(log)
        else:
            floor = user.versions[log] if user.dice.random() < 0.5 else 0
            user.send(Call(log, "length", {}, "snapshot", min_version=floor))
        time.sleep(0.03)

    @contextmanager
    def thinned(self) -> Iterator[list[Node]]:
        """Meanwhile a site and a neighbour's machine are dead. Gives the metro's other members."""
        site, *neighbours = self.hit = self.dice.sample(SITES[:4], 4)
        log = unique("log/thin-")
        self.cluster.move(log, site, "--pin")
        # After a limp or a restart, the site's shards are led from next door for a while.
        self.cluster.wait_for_repair()
        until(f"{site} leads {log}", lambda: self.owner(log).site == site)
        lane = self.owner(log).name.removeprefix(site)
        machine, *members = (self.named(neighbour + lane) for neighbour in neighbours)
        victims = [node for node in self.cluster.nodes if node.site == site] + [machine]
        with self.repeating(lambda user: user.append(log), members):
            time.sleep(1)
            self.cluster.kill(victims)
            began = now()
            self.ride_out(victims)
            time.sleep(max(0, began + THIN_FOR_S - now()))
            yield members
            self.cluster.start(victims)

    def lose_a_site_and_a_machine(self) -> None:
        with self.thinned():
            pass

    def lose_two_disks_as_well(self) -> None:
        """The last writes are then only overseas."""
        with self.thinned() as members:
            self.cluster.kill(members)
            data_folders.swap(members)
            self.cluster.start(members)

    def limp(self) -> None:
        self.hit = [self.dice.choice(SITES)]
        leader = self.owner(pinned_log(self.hit[0]))
        for _ in range(LAPSES):
            time.sleep(LAPSE_S)
            with self.cluster.pausing([leader]):
                time.sleep(LAPSE_S)
        time.sleep(LAPSE_S)
        lines = self.cluster.ask("status")["nodes"]
        line = next(line for line in lines if line["name"] == leader.name)
        self.record.limps.append(Limp(leader.name, line["state"], line["leads"]))

    def kill_holders(self) -> None:
        self.hit = self.dice.sample(SITES[4:], 2)
        holders = [node for node in self.cluster.nodes if node.site in self.hit]
        self.cluster.kill(holders)
        self.ride_out(holders)
        time.sleep(OUTLASTS_SNAPSHOTS_S)
        self.cluster.start(holders)

    def pause_holders(self) -> None:
        """They thaw with old copies, and with the reads that came meanwhile."""
        self.hit = self.dice.sample(SITES[4:], 2)
        holders = [node for node in self.cluster.nodes if node.site in self.hit]
        with self.cluster.pausing(holders):
            time.sleep(OUTLASTS_SNAPSHOTS_S + 1)
            for log in SHARED_LOGS:
                read = Call(log, "length", {}, "snapshot")
                self.pool.submit(self.user(self.dice.choice(holders)).send, read)
            time.sleep(0.3)

    def cut_holders_off(self) -> None:
        """New York goes on writing, and London's copies must stop answering."""
        self.cluster.cut_off(in_region(self.cluster.nodes, "lon"))
        time.sleep(OUTLASTS_SNAPSHOTS_S + 1)
        self.cluster.heal()


FAULTS = [
    Trial.lose_a_site_and_a_machine,
    Trial.lose_two_disks_as_well,
    Trial.limp,
    Trial.kill_holders,
    Trial.pause_holders,
    Trial.cut_holders_off,
]


def perform(lab: Lab, record: MetrosRecord) -> None:
    cluster = lab.found(record, lab.part_of_the_world(SITES), nodes_per_site=2)
    for site in SITES:
        cluster.move(pinned_log(site), site, "--pin")
    trial = Trial(cluster, [pinned_log(site) for site in SITES], lab.options.seed)
    users = [trial.user(node) for node in cluster.nodes]
    load = [trial.user(node).use_log for node in cluster.nodes]
    load += [partial(trial.use_shared_log, user) for user in users]
    with repeating(load, pause_s=0.02):
        time.sleep(COPIED_WITHIN_S)
        record.calm = Span("calm", now(), now() + WATCH_S)
        time.sleep(WATCH_S)
        counts = (metric(node, "roost_snapshot_reads_regional_total") for node in cluster.nodes)
        record.reads_at_holders = sum(count or 0 for count in counts)
        for fault in lab.dice.sample(FAULTS, len(FAULTS)):
            inflict(trial, fault)
    ending = Ending(cluster, lab.dice)
    logs = {call.target for call in record.calls if call.target.startswith("log/")}
    list(trial.pool.map(lambda log: ending.read(log, "read", EVERYTHING), logs))
