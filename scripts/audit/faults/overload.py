"""An owner that fails while a crowd floods it."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from crowd import flooding
from local_cluster import Node, Stuck
from record import Call, Crowd
from users import unique

from . import data_folders
from .stage import Stage

CROWD_GATEWAYS, CROWD_S = 8, 8


@contextmanager
def crowding(stage: Stage, site: list[Node], is_spread: bool = True) -> Iterator[None]:
    """A crowd from near and far floods a chat in the site. At the end the chat is moved."""
    crowd, office = Crowd(unique("chat/crowded-")), stage.user(site[0])
    stage.record.crowds.append(crowd)
    stage.cluster.move(crowd.target, site[0].site, "--pin")
    others = stage.cluster.others(site)
    entrances = others if is_spread else [stage.dice.choice(others)]
    gateways = stage.dice.choices(entrances, k=CROWD_GATEWAYS)
    readers = site + stage.dice.sample(others, 3)
    with (
        stage.repeating(lambda user: user.read(crowd.target, "length"), readers),
        flooding(crowd, gateways, CROWD_S),
    ):
        time.sleep(2.5)
        yield
        time.sleep(1.5)
        with suppress(Stuck):
            stage.cluster.move(crowd.target, gateways[0].site, "--pin")
    while page := office.insist(
        Call(crowd.target, "read", {"from": len(crowd.kept), "limit": 50_000}, "read")
    ).outcome:
        crowd.kept += [post["text"] for post in page]
    office.write(crowd.target, "delete")


def kill_a_crowded_owner(stage: Stage) -> None:
    site = stage.one_site()
    with crowding(stage, site):
        stage.cluster.kill(site)
        stage.ride_out(site)
        data_folders.swap(site)
        stage.cluster.start(site)


def pause_a_crowded_owner(stage: Stage) -> None:
    site = stage.one_site()
    with crowding(stage, site), stage.cluster.pausing(site):
        stage.ride_out(site)
        stage.ask_late(site)


def crowd_one_gateway(stage: Stage) -> None:
    """Given a core of its own, the gateway starts worker threads, while the owner fails."""
    site = stage.one_site()
    with crowding(stage, site, is_spread=False), stage.cluster.pausing(site):
        stage.ride_out(site)
