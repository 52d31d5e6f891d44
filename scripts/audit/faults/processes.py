"""Nodes that are killed, paused or drained, and keep their disks."""

import time
from signal import SIGTERM

from cluster import sites_of
from local_cluster import ROOST, until
from record import Span, now

from .stage import OUTLASTS_SNAPSHOTS_S, Stage


def kill_two(stage: Stage) -> None:
    victims = stage.two_sites()
    stage.cluster.kill(victims)
    stage.ride_out(victims)
    stage.cluster.start(victims)


def pause_two(stage: Stage) -> None:
    victims = stage.two_sites()
    with stage.cluster.pausing(victims):
        stage.ride_out(victims)
        time.sleep(OUTLASTS_SNAPSHOTS_S)
        stage.ask_late(victims)


def drain(stage: Stage) -> None:
    node = stage.one_site()[0]
    ordered = now()
    stage.cluster.run("drain", node.name)
    signalled = now()
    stage.cluster.kill([node], SIGTERM)
    stage.record.stops.append(Span(node.name, signalled, now()))
    stage.ride_out([node])
    stage.record.drains.append(Span(node.name, ordered, now()))
    stage.cluster.start([node])


def kill_all(stage: Stage) -> None:
    stage.cluster.restart(stage.cluster.nodes)
    stage.cluster.settle()
    stage.ride_out([])


def upgrade(stage: Stage) -> None:
    """One node after another changes to the build under audit, amid checkouts."""
    cluster = stage.cluster
    with stage.repeating(lambda user: user.check_out(), cluster.nodes * 3):
        time.sleep(5)
        cluster.binary = ROOST
        for node in cluster.nodes:
            cluster.run("drain", node.name)
            cluster.kill([node], SIGTERM)
            node.command[0] = ROOST
            cluster.start([node])
            until(f"{node.name} is healthy", node.is_healthy)
        cluster.run("finish-upgrade")


def storm(stage: Stage) -> None:
    """Restarts, pauses and cuts overlap, with no time to recover between them."""
    cluster, dice = stage.cluster, stage.dice
    for _ in range(12):
        victims = dice.sample(cluster.nodes, dice.randint(1, 3))
        first, second = dice.sample([victims, cluster.others(victims)], 2)
        second = [node for node in second if node.site not in sites_of(first)]
        luck = dice.random()
        if luck < 0.4 and second:
            cluster.cut(first, second, one_way=luck < 0.2)
        elif luck < 0.7:
            cluster.restart(victims)
        else:
            with cluster.pausing(victims):
                time.sleep(dice.uniform(0.2, 1.5))
        time.sleep(dice.uniform(0, 0.8))
    cluster.heal()
