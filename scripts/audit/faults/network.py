"""Links that are cut or slow."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import in_region, region_of
from local_cluster import Node
from record import Call, Span, now
from users import unique

from .stage import Stage


@contextmanager
def isolation(stage: Stage, victims: list[Node]) -> Iterator[None]:
    """Records how long a cut that has just been made keeps the victims from every quorum."""
    began = now()
    yield
    stage.record.isolations += [Span(node.name, began, now()) for node in victims]
    stage.cluster.heal()


def sit_out(stage: Stage, victims: list[Node], seconds: float) -> None:
    with isolation(stage, victims):
        stage.ride_out(victims)
        time.sleep(seconds)
        stage.ask_late(victims)


def cut_off(stage: Stage) -> None:
    victims = stage.two_sites()
    stage.cluster.cut_off(victims)
    sit_out(stage, victims, 4)


def mute(stage: Stage) -> None:
    site = stage.one_site()
    stage.cluster.cut(site, stage.cluster.others(site), one_way=True)
    sit_out(stage, site, 2.5)


def deafen(stage: Stage) -> None:
    site = stage.one_site()
    stage.cluster.cut(stage.cluster.others(site), site, one_way=True)
    sit_out(stage, site, 2.5)


def outlive_leases(stage: Stage) -> None:
    for site in stage.neighbours(3):
        outlive_lease(stage, site)


def outlive_lease(stage: Stage, site: list[Node]) -> None:
    """A cut-off owner is read without a break, while writes wait for its successor.

    The log is its own, since a write that reached the old owner would hold those reads up.
    """
    log = unique("log/leased-")
    near = in_region(stage.cluster.others(site), region_of(site[0].site))
    stage.user(site[0]).append(log)
    stage.cluster.move(log, site[0].site, "--pin")
    with stage.repeating(lambda user: user.send(Call(log, "length", {}, "read")), site):
        stage.cluster.cut_off(site)
        with isolation(stage, site), stage.repeating(lambda user: user.append(log), near):
            stage.ask_late(site)
            time.sleep(1)


def split_regions(stage: Stage) -> None:
    stage.cluster.cut_off(in_region(stage.cluster.nodes, "nyc"))
    time.sleep(3)
    stage.cluster.heal()


def slow_links(stage: Stage) -> None:
    centre, *ends = (site[0].site for site in stage.neighbours(3))
    stage.cluster.run("fault", "slow", *(f"{centre}:{end}" for end in ends))
    stage.ride_out([])
    time.sleep(1)
    stage.cluster.run("fault", "slow")
