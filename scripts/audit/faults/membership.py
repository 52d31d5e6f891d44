"""Shards whose members change: by repair, or because sites come and go."""

import time

from cluster import sites_of
from record import Whereabouts

from . import data_folders
from .stage import Stage

REPAIR_S = 16
SIBLINGS_GIVEN_UP_S = 4


def give_repair_time(stage: Stage) -> None:
    """A leader tries a dead member's siblings before it turns to another site."""
    has_siblings = len(stage.cluster.nodes) > len(sites_of(stage.cluster.nodes))
    time.sleep(REPAIR_S + SIBLINGS_GIVEN_UP_S * has_siblings)


def outlast_repair(stage: Stage) -> None:
    """Two sites stay away until they are replaced, a third dies, and all three return."""
    cluster, (first, second, third) = stage.cluster, stage.neighbours(3)
    cluster.kill(first + second)
    stage.ride_out(first + second)
    give_repair_time(stage)
    cluster.kill(third)
    stage.ride_out(first + second + third)
    data_folders.swap(first)
    cluster.start(first + second + third)
    cluster.settle()
    cluster.wait_for_repair()


def lose_a_confined_copy(stage: Stage) -> None:
    """Searches the disks for a value whose log is confined to five sites, one of them dead."""
    cluster, site = stage.cluster, stage.one_site()
    log, secret = f"log/confined@{site[0].site}", "qzjxkvbwpgfmhdyc"
    allowed = cluster.nearest_sites(site[0])
    cluster.move(log, "--accept", "old-bytes", "--confine", ",".join(allowed))
    outsider = next(node for node in cluster.nodes if node.site not in allowed)
    stage.user(outsider).write(log, "append", value=secret)
    with stage.repeating(lambda user: user.read(log, "read"), [outsider]):
        cluster.kill(site)
        stage.ride_out(site)
        give_repair_time(stage)
    holders = [node.site for node in cluster.nodes if data_folders.holds(node, secret)]
    stage.record.whereabouts.append(Whereabouts("confinement", log, allowed, holders))
    cluster.start(site)
    cluster.move(log, "--unconfine")


def add_a_site(stage: Stage) -> None:
    stage.cluster.add("lon9", lat=51.5, lon=0.1)
    stage.cluster.wait_for_repair()


def remove_a_site(stage: Stage) -> None:
    stage.cluster.remove(stage.one_site())


def declare_lost(stage: Stage) -> None:
    """Three sites lose power and one never returns, so its shards wait for the operator."""
    cluster, (lost, second, third) = stage.cluster, stage.neighbours(3)
    cluster.kill(lost + second + third)
    cluster.start(second + third)
    time.sleep(2)
    cluster.run("declare-lost", *(node.name for node in lost))
    stage.ride_out(lost + second + third)
    cluster.remove(lost)
