"""The faults. Each starts from a healthy cluster, and stays within what Roost says it survives."""

import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM

from client import Client
from cluster import Cluster, now
from crowd import flooding
from local_cluster import Node, Stuck, until
from record import Call, Crowd, Span
from users import HALL, REGISTERS, ROAMING_LOGS, User, unique

SMALLEST_DAMAGED_BYTES = 4096
REPAIR_S = 16
CROWD_GATEWAYS, CROWD_S = 8, 8


class Faults:
    def __init__(self, cluster: Cluster, logs: list[str], seed: int) -> None:
        self.cluster, self.record, self.dice = cluster, cluster.record, random.Random(seed)
        self.logs = logs + ROAMING_LOGS
        self.pool = ThreadPoolExecutor(256)
        self.hit: list[str] = []

    def deck(self) -> list[Callable[[], None]]:
        deck = [
            *(self.kill_two, self.pause_two, self.cut_off, self.mute, self.deafen),
            *(self.split_regions, self.slow_links, self.drain, self.kill_all),
            *(self.empty_disks, self.old_disks, self.damaged_disks),
            *(self.outvote_the_owner, self.kill_all_with_bad_disks),
            *(self.outlast_repair, self.storm, self.outlive_leases),
            *(self.kill_a_crowded_owner, self.pause_a_crowded_owner),
        ]
        return self.dice.sample(deck, len(deck))

    def inflict(self, fault: Callable[[], None]) -> None:
        span, self.hit = Span(fault.__name__, now(), now()), []
        self.record.faults.append(span)
        try:
            fault()
            self.cluster.settle()
        finally:
            span.ended, span.what = now(), " ".join([span.what, *self.hit])
            print(f"{span.began:6.1f} to {span.ended:5.1f} s  {span.what}", flush=True)

    def neighbours(self, count: int) -> list[list[Node]]:
        """The nodes of some sites of one region, which therefore share shards."""
        region = self.dice.choice(["nyc", "lon"])
        sites = sorted({node.site for node in self.cluster.nodes if node.site.startswith(region)})
        self.hit = self.dice.sample(sites, count)
        return [[node for node in self.cluster.nodes if node.site == site] for site in self.hit]

    def two_sites(self) -> list[Node]:
        first, second = self.neighbours(2)
        return first + second

    def others(self, victims: list[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in victims]

    def probes(self) -> list[Call]:
        return [
            Call(HALL, "counts", {}, "read"),
            *(Call(register, "get", {}, "read") for register in REGISTERS),
            *(
                Call(log, "append", {"value": unique("v")}, "write", unique("k"))
                for log in self.logs
            ),
        ]

    def ride_out(self, victims: list[Node]) -> None:
        """Times how long each object takes to answer without the victims."""
        began, gateways = now(), self.others(victims)

        def probe(call: Call, node: Node) -> None:
            client = Client(self.record)
            until(f"{call.target} answers", lambda: client.send(node, call).is_definite)
            self.record.outages.append(Span(call.target, began, now()))

        calls = self.probes()
        list(self.pool.map(probe, calls, self.dice.choices(gateways, k=len(calls))))

    def ask_late(self, victims: list[Node]) -> None:
        """Calls the victims about logs that have grown since they last heard."""
        for node in victims:
            for log in self.logs:
                reads = Call(log, "length", {}, "read"), Call(log, "length", {}, "snapshot")
                for call in *reads, Call(log, "append", {"value": unique("v")}, "write"):
                    self.pool.submit(Client(self.record).send, node, call)
        time.sleep(0.3)

    def user(self, node: Node) -> User:
        return User(self.cluster, node, self.logs, str(self.dice.random()))

    def pin(self, target: str, site: str) -> None:
        self.cluster.run("move", *target.split("/"), site, "--pin")

    @contextmanager
    def repeating(self, act: Callable[[User], object], nodes: list[Node]) -> Iterator[None]:
        """Meanwhile a user at each of the nodes does this again and again."""
        ending = threading.Event()

        def repeat(user: User) -> None:
            while not ending.wait(0.002):
                act(user)

        loops = [self.pool.submit(repeat, self.user(node)) for node in nodes]
        try:
            yield
        finally:
            ending.set()
        for loop in loops:
            loop.result()

    def kill_two(self) -> None:
        victims = self.two_sites()
        self.cluster.kill(victims)
        self.ride_out(victims)
        self.cluster.start(victims)

    def pause_two(self) -> None:
        victims = self.two_sites()
        self.cluster.signal(victims, SIGSTOP)
        self.ride_out(victims)
        time.sleep(2.1)
        self.ask_late(victims)
        self.cluster.signal(victims, SIGCONT)

    def cut(self, first: list[Node], second: list[Node], one_way: bool = False) -> None:
        flags = ["--one-way"] if one_way else []
        self.cluster.run("fault", "partition", sites(first), sites(second), *flags)

    def heal(self, victims: list[Node], cut_at: float) -> None:
        self.record.isolations += [Span(node.name, cut_at, now()) for node in victims]
        self.cluster.run("fault", "heal")

    def sit_out(self, victims: list[Node], seconds: float) -> None:
        cut_at = now()
        self.ride_out(victims)
        time.sleep(seconds)
        self.ask_late(victims)
        self.heal(victims, cut_at)

    def cut_off(self) -> None:
        victims = self.two_sites()
        self.cut(victims, self.others(victims))
        self.sit_out(victims, 4)

    def mute(self) -> None:
        [site] = self.neighbours(1)
        self.cut(site, self.others(site), one_way=True)
        self.sit_out(site, 2.5)

    def deafen(self) -> None:
        [site] = self.neighbours(1)
        self.cut(self.others(site), site, one_way=True)
        self.sit_out(site, 2.5)

    def outlive_leases(self) -> None:
        for site in self.neighbours(3):
            self.outlive_lease(site)

    def outlive_lease(self, site: list[Node]) -> None:
        """A cut-off owner is read without a break, while writes wait for its successor.

        The log is its own, since a write that reached the old owner would hold those reads up.
        """
        log, others = unique("log/leased-"), self.others(site)
        near = [node for node in others if node.site[:3] == site[0].site[:3]]
        self.user(site[0]).write(log, "append", value=unique("v"))
        self.pin(log, site[0].site)
        with self.repeating(lambda user: user.send(Call(log, "length", {}, "read")), site):
            self.cut(site, others)
            cut_at = now()
            with self.repeating(lambda user: user.write(log, "append", value=unique("v")), near):
                self.ask_late(site)
                time.sleep(1)
            self.heal(site, cut_at)

    def split_regions(self) -> None:
        west = [node for node in self.cluster.nodes if node.site.startswith("nyc")]
        self.cut(west, self.others(west))
        time.sleep(3)
        self.cluster.run("fault", "heal")

    def slow_links(self) -> None:
        self.neighbours(3)
        self.cluster.run("fault", "slow", *(f"{self.hit[0]}:{site}" for site in self.hit[1:]))
        self.ride_out([])
        time.sleep(1)
        self.cluster.run("fault", "slow")

    def drain(self) -> None:
        node = self.neighbours(1)[0][0]
        ordered = now()
        self.cluster.run("drain", node.name)
        began = now()
        self.cluster.kill([node], SIGTERM)
        self.record.stops.append(Span(node.name, began, now()))
        self.ride_out([node])
        self.record.drains.append(Span(node.name, ordered, now()))
        self.cluster.start([node])

    def kill_all(self) -> None:
        self.cluster.kill(self.cluster.nodes)
        self.cluster.start(self.cluster.nodes)
        self.cluster.settle()
        self.ride_out([])

    def copy_disks(self, nodes: list[Node]) -> None:
        """Keeps what a crash now would leave, until that is too old even for a snapshot."""
        self.cluster.signal(nodes, SIGSTOP)
        time.sleep(0.05)
        for node in nodes:
            shutil.copytree(node.data_dir, f"{node.data_dir}.old")
        self.cluster.signal(nodes, SIGCONT)
        self.ride_out([])
        time.sleep(2.1)

    def swap_disks(self, nodes: list[Node]) -> None:
        """Puts back the copy where there is one, and otherwise leaves the disk empty."""
        for node in nodes:
            shutil.rmtree(node.data_dir)
            copy = Path(f"{node.data_dir}.old")
            copy.mkdir(exist_ok=True)
            copy.rename(node.data_dir)

    def replace_disks(self, victims: list[Node]) -> None:
        self.cluster.kill(victims)
        self.swap_disks(victims)
        self.cluster.start(victims)
        self.ride_out(victims)

    def empty_disks(self) -> None:
        self.replace_disks(self.two_sites())

    def old_disks(self) -> None:
        victims = self.two_sites()
        self.copy_disks(victims)
        self.replace_disks(victims)

    def damaged_disks(self) -> None:
        victims = self.two_sites()
        self.cluster.kill(victims)
        for node in victims:
            for file in Path(node.data_dir).rglob("*"):
                if file.is_file() and len(written(file)) > SMALLEST_DAMAGED_BYTES:
                    flip_a_bit(file, self.dice)
        self.cluster.start(victims)
        self.ride_out(victims)
        self.ask_late(victims)
        for _ in range(30):
            self.cluster.supervise(victims)
            time.sleep(0.1)
        # Damage that nothing has read yet would count against a later fault's two bad disks.
        self.cluster.kill([node for node in victims if self.cluster.is_running(node)])
        self.swap_disks(victims)
        self.cluster.start(victims)

    def outvote_the_owner(self) -> None:
        """Two followers forget writes that the other two never saw, while the owner is down."""
        owner, old, empty = self.neighbours(3)
        trio = owner + old + empty
        self.copy_disks(old)
        self.cut(trio, self.others(trio))
        time.sleep(0.5)
        self.cluster.kill(trio)
        self.swap_disks(old + empty)
        self.cluster.run("fault", "heal")
        self.cluster.start(old + empty)
        time.sleep(1)
        self.ask_late(old + empty)
        time.sleep(5)
        self.cluster.start(owner)

    def kill_all_with_bad_disks(self) -> None:
        old, empty = self.neighbours(2)
        self.copy_disks(old)
        self.cluster.kill(self.cluster.nodes)
        self.swap_disks(old + empty)
        self.cluster.start(self.cluster.nodes)

    def outlast_repair(self) -> None:
        """Two sites stay away until they are replaced, a third dies, and all three return."""
        first, second, third = self.neighbours(3)
        self.cluster.kill(first + second)
        self.ride_out(first + second)
        time.sleep(REPAIR_S)
        self.cluster.kill(third)
        self.ride_out(first + second + third)
        self.swap_disks(first)
        self.cluster.start(first + second + third)
        self.cluster.settle()
        self.cluster.wait_for_repair()

    def storm(self) -> None:
        """Restarts, pauses and cuts overlap, with no time to recover between them."""
        for _ in range(12):
            victims = self.dice.sample(self.cluster.nodes, self.dice.randint(1, 3))
            first, second = self.dice.sample([victims, self.others(victims)], 2)
            second = [node for node in second if node.site not in sites(first).split(",")]
            luck = self.dice.random()
            if luck < 0.4 and second:
                self.cut(first, second, one_way=luck < 0.2)
            elif luck < 0.7:
                self.cluster.kill(victims)
                self.cluster.start(victims)
            else:
                self.cluster.signal(victims, SIGSTOP)
                time.sleep(self.dice.uniform(0.2, 1.5))
                self.cluster.signal(victims, SIGCONT)
            time.sleep(self.dice.uniform(0, 0.8))
        self.cluster.run("fault", "heal")

    @contextmanager
    def crowd(self, site: list[Node]) -> Iterator[None]:
        """A crowd from near and far floods a chat in the site. At the end the chat is moved."""
        crowd, office = Crowd(unique("chat/crowded-")), self.user(site[0])
        self.record.crowds.append(crowd)
        self.pin(crowd.target, site[0].site)
        gateways = self.dice.choices(self.others(site), k=CROWD_GATEWAYS)
        readers = site + self.dice.sample(self.others(site), 3)
        with (
            self.repeating(lambda user: user.read(crowd.target, "length"), readers),
            flooding(crowd, gateways, CROWD_S),
        ):
            time.sleep(2.5)
            yield
            time.sleep(1.5)
            with suppress(Stuck):
                self.pin(crowd.target, gateways[0].site)
        while page := office.insist(
            Call(crowd.target, "read", {"from": len(crowd.kept), "limit": 50_000}, "read")
        ).outcome:
            crowd.kept += [post["text"] for post in page]
        office.write(crowd.target, "delete")

    def kill_a_crowded_owner(self) -> None:
        [site] = self.neighbours(1)
        with self.crowd(site):
            self.cluster.kill(site)
            self.ride_out(site)
            self.swap_disks(site)
            self.cluster.start(site)

    def pause_a_crowded_owner(self) -> None:
        [site] = self.neighbours(1)
        with self.crowd(site):
            self.cluster.signal(site, SIGSTOP)
            self.ride_out(site)
            self.ask_late(site)
            self.cluster.signal(site, SIGCONT)

    def lose_a_confined_copy(self) -> None:
        """Searches the disks for a value whose log is confined to five sites, one of them dead."""
        site = self.neighbours(1)[0]
        log, secret = f"log/confined@{site[0].site}", "qzjxkvbwpgfmhdyc"
        allowed = self.cluster.nearest_sites(site[0])
        self.cluster.run("move", *log.split("/"), "--confine", ",".join(allowed))
        outside = [node for node in self.cluster.nodes if node.site not in allowed]
        self.user(outside[0]).write(log, "append", value=secret)
        with self.repeating(lambda user: user.read(log, "read"), outside[:1]):
            self.cluster.kill(site)
            self.ride_out(site)
            time.sleep(REPAIR_S)
        holders = [node.site for node in self.cluster.nodes if is_on_disk(node, secret)]
        self.record.copies.append((allowed, holders))
        self.cluster.start(site)
        self.cluster.run("move", *log.split("/"), "--unconfine")

    def add_a_site(self) -> None:
        self.cluster.add("lon9", lat=51.5, lon=0.1)
        self.cluster.wait_for_repair()

    def remove(self, site: list[Node]) -> None:
        for node in site:
            self.cluster.mark_down(node)
        self.cluster.run("remove", "--site", site[0].site)
        self.cluster.nodes = self.others(site)
        self.cluster.wait_for_repair()

    def remove_a_site(self) -> None:
        self.remove(self.neighbours(1)[0])

    def declare_lost(self) -> None:
        """Three sites lose power and one never returns, so its shards wait for the operator."""
        lost, second, third = self.neighbours(3)
        self.cluster.kill(lost + second + third)
        self.cluster.start(second + third)
        time.sleep(2)
        self.cluster.run("declare-lost", *(node.name for node in lost))
        self.ride_out(lost + second + third)
        self.remove(lost)


def sites(nodes: list[Node]) -> str:
    return ",".join({node.site for node in nodes})


def written(file: Path) -> bytes:
    """Leaves out the space that a file has merely reserved."""
    return file.read_bytes().rstrip(b"\0")


def is_on_disk(node: Node, text: str) -> bool:
    for file in Path(node.data_dir).rglob("*"):
        with suppress(OSError):
            if text.encode() in file.read_bytes():
                return True
    return False


def flip_a_bit(file: Path, dice: random.Random) -> None:
    content = written(file)
    offset = int(dice.random() * len(content))
    with file.open("r+b") as disk:
        disk.seek(offset)
        disk.write(bytes([content[offset] ^ 1 << dice.randrange(8)]))
