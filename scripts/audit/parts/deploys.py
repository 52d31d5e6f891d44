"""A tenant's cluster goes from build to build under load, by the manual's steps and by mistakes."""

import json
import random
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from signal import SIGKILL, SIGTERM

import builds
from client import Client
from cluster import Cluster, sites_of
from ending import Ending
from lab import Lab
from local_cluster import ROOST, Node, Stuck, until
from record import Call, Json, Record, now
from repeating import repeating
from users import User, unique

SEATS_PER_S, USERS_PER_NODE, TRANSFERRERS_PER_NODE = 5, 3, 2
DWELL_S, UNFIT_DWELL_S, STARTS_WITHIN_S, WORK_ENDS_WITHIN_S = 0.5, 4, 20, 30


@dataclass
class Deployment:
    """One node was started with a build, which is fit if the manual allows that change."""

    node: str
    build: str
    is_fit: bool
    began: float
    became_healthy: bool = False
    log: str = ""
    status: Json = None
    running: dict[str, str] = field(default_factory=dict)
    """Each node's build, when the status was taken."""


@dataclass
class DeployRecord(Record):
    deployments: list[Deployment] = field(default_factory=list)
    failures_listed: Json = None
    """The cluster's list of failed messages, while every node ran the bad build."""
    restored: Record = field(default_factory=Record)
    """A cluster with the fixed build, and an export that was taken at that time."""
    paid_in_the_file: list[Call] = field(default_factory=list)
    waiting: list[Call] = field(default_factory=list)
    """Transfers that an old build put off, and that are sent again after the last deploy."""


class Trial:
    def __init__(
        self, cluster: Cluster, record: DeployRecord, binaries: dict[str, str], dice: random.Random
    ) -> None:
        self.dice = dice
        self.cluster, self.record, self.binaries = cluster, record, binaries
        self.sites = sites_of(cluster.nodes)
        self.running = {node.name: "first" for node in cluster.nodes}

    def objects(self, *classes: str) -> list[str]:
        return [f"{name}/{site}" for name in classes for site in self.sites]

    def pick_seat(self, user: User) -> tuple[str, int]:
        site = user.dice.choice([user.home.site, *self.sites])
        return site, user.dice.randrange(int(now() * SEATS_PER_S) % 100 + 20)

    def act(self, user: User) -> None:
        site, seat = self.pick_seat(user)
        match user.dice.choice(["sell", "scan", "pay"]):
            case "pay":
                user.write(f"till/{site}", "pay", till=site, books=user.dice.choice(self.sites))
            case "scan":
                user.write(f"hall/{site}", "scan", seat=seat)
            case _:
                user.write(f"hall/{site}", "sell", seat=seat, holder=unique("holder"))

    def transfer(self, user: User) -> None:
        """A scanned ticket waits for a build with scanners, so this leaves it until the end."""
        site, seat = self.pick_seat(user)
        args = {"seat": seat, "holder": unique("holder")}
        call = Call(f"hall/{site}", "transfer", args, "write", unique("key"))
        if user.send(call).body.get("code") == "old_build":
            self.record.waiting.append(call)
        elif not call.answer:
            user.insist(call)

    def move_something(self) -> None:
        with suppress(Stuck):
            target = self.dice.choice(self.objects("hall", "till", "ledger"))
            self.cluster.move(target, self.dice.choice(self.sites))
        time.sleep(0.3)

    def start(self, node: Node, build: str, is_fit: bool) -> bool:
        """Whether the node became healthy."""
        cluster, log = self.cluster, self.cluster.folder / node.name / "node.log"
        if cluster.is_running(node):
            cluster.attempt("drain", node.name)
            cluster.kill([node], SIGTERM)
        deployment, logged = Deployment(node.name, build, is_fit, now()), log.stat().st_size
        self.record.deployments.append(deployment)
        node.command[0], self.running[node.name] = self.binaries[build], build
        cluster.start([node])
        with suppress(Stuck):
            patience_s = STARTS_WITHIN_S if is_fit else UNFIT_DWELL_S
            until("it is healthy", node.is_healthy, patience_s)
            deployment.became_healthy = True
            cluster.await_health(node)
            time.sleep(DWELL_S if is_fit else UNFIT_DWELL_S)
        deployment.log = log.read_bytes()[logged:].decode(errors="replace")
        deployment.status, deployment.running = cluster.ask("status"), dict(self.running)
        return deployment.became_healthy

    def roll_out(self, build: str) -> None:
        """Midway, some node also crashes."""
        began, (crashes, crash_after) = now(), self.dice.choices(self.cluster.nodes[:-1], k=2)
        for node in self.cluster.nodes:
            earlier = self.running[node.name]
            if not self.start(node, build, is_fit=True):
                self.start(node, earlier, is_fit=True)
                break
            if node is crash_after:
                self.cluster.restart([crashes])
                self.cluster.await_health(crashes)
        print(f"{began:6.1f} to {now():5.1f} s  {build} on every node")

    def blunder(self, node: Node, build: str) -> None:
        """Starts one node with a build that must not serve, and then puts it right."""
        began, earlier, hall = now(), self.running[node.name], f"hall/{node.site}"
        self.cluster.move(hall, node.site, "--pin")
        self.start(node, build, is_fit=False)
        if self.cluster.is_running(node):
            self.cluster.kill([node], SIGTERM)
        self.start(node, earlier, is_fit=True)
        print(f"{began:6.1f} to {now():5.1f} s  {build} on {node.name}")

    def list_failures(self) -> None:
        listing = self.cluster.attempt("failed", "list", "--json")
        self.record.failures_listed = json.loads(listing.output) if listing.succeeded else None


def await_messages(cluster: Cluster, payments: list[Call], dice: random.Random) -> None:
    """Reads every receiver and sender until all messages and answers are in, if they ever are."""
    ending, sites = Ending(cluster, dice), sites_of(cluster.nodes)
    expected = sum(2 + call.answer.outcome["archived"] for call in payments if call.answer)
    lists = {"till": "answers", "ledger": "entries", "archive": "entries"}
    reads = [(f"{name}/{site}", method) for name, method in lists.items() for site in sites]
    with suppress(Stuck):
        until(
            "all messages have arrived",
            lambda: sum(len(ending.read(*read)) for read in reads) >= expected,
            WORK_ENDS_WITHIN_S,
            pause_s=1,
        )


def read_halls(cluster: Cluster) -> None:
    """A hall whose rows were garbled fails its read for good, so a 500 is taken for an answer."""

    def read(node: Node) -> None:
        client = Client(cluster.record.calls)
        call = Call(f"hall/{node.site}", "tickets", {}, "read")
        until(f"{call.target} answers", lambda: client.send(node, call).status in (200, 500))

    for node in cluster.nodes:
        read(node)


def restore(cluster: Cluster, record: DeployRecord, file: Path, dice: random.Random) -> None:
    """Imports what was exported under the bad build. A till's next number shows where the cut is."""
    cluster.run("import", file)
    cluster.run("resume", "--accept-repeats")
    cluster.attempt("failed", "retry", "--all")
    for node in cluster.nodes:
        user, till = User(cluster, node, [], node.name), f"till/{node.site}"
        cut = user.write(till, "pay", till=node.site, books=node.site).outcome["number"]
        paid = record.answered(till)[till]
        record.paid_in_the_file += [
            call for call, it in paid if call.method == "pay" and it.outcome["number"] < cut
        ]
    await_messages(cluster, record.paid_in_the_file + cluster.record.calls, dice)


def perform(lab: Lab, record: DeployRecord) -> None:
    binaries = builds.build_all(lab.options.checkout) | {"stock": ROOST}
    cluster = lab.found(record, lab.metro(5), binary=binaries["first"])
    trial, dice, file = (
        Trial(cluster, record, binaries, lab.dice),
        lab.dice,
        lab.folder / "export.jsonl",
    )
    users, transferrers = (
        [User(cluster, node, [], str(dice.random())) for node in cluster.nodes * count]
        for count in (USERS_PER_NODE, TRANSFERRERS_PER_NODE)
    )
    load = [lambda user=user: trial.act(user) for user in users]
    load += [lambda user=user: trial.transfer(user) for user in transferrers]
    with repeating([*load, trial.move_something], pause_s=0.02):
        time.sleep(1)
        for build in ["second", "first", "second", "bad"]:
            trial.roll_out(build)
        trial.list_failures()
        cluster.run("export", file)
        trial.roll_out("second")
        cluster.attempt("failed", "retry", "--all")
        trial.blunder(dice.choice(cluster.nodes), "misreading")
        trial.blunder(dice.choice(cluster.nodes), "stock")
        trial.roll_out("migrating")
        trial.blunder(dice.choice(cluster.nodes), "second")
    with suppress(Stuck):
        for call in record.waiting:
            users[0].insist(call)
    await_messages(cluster, [call for call in record.calls if call.method == "pay"], dice)
    read_halls(cluster)
    cluster.stop(SIGKILL)
    restore(lab.found(record.restored, lab.metro(5), binary=binaries["second"]), record, file, dice)
