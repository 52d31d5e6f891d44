"""Nodes that return with empty, old or damaged disks."""

import time

from local_cluster import Node

from . import data_folders
from .stage import OUTLASTS_SNAPSHOTS_S, Stage


def keep_old_copies(stage: Stage, nodes: list[Node]) -> None:
    """Keeps what a crash now would leave, until that is too old even for a snapshot."""
    with stage.cluster.pausing(nodes):
        time.sleep(0.05)
        data_folders.copy(nodes)
    stage.ride_out([])
    time.sleep(OUTLASTS_SNAPSHOTS_S)


def replace_disks(stage: Stage, victims: list[Node]) -> None:
    stage.cluster.kill(victims)
    data_folders.swap(victims)
    stage.cluster.start(victims)
    stage.ride_out(victims)


def empty_disks(stage: Stage) -> None:
    replace_disks(stage, stage.two_sites())


def old_disks(stage: Stage) -> None:
    victims = stage.two_sites()
    keep_old_copies(stage, victims)
    replace_disks(stage, victims)


def damaged_disks(stage: Stage) -> None:
    cluster, victims = stage.cluster, stage.two_sites()
    cluster.kill(victims)
    data_folders.damage(victims, stage.dice)
    cluster.start(victims)
    stage.ride_out(victims)
    stage.ask_late(victims)
    for _ in range(30):
        # A node that finds its disk damaged ends itself.
        cluster.start([node for node in victims if not cluster.is_running(node)])
        time.sleep(0.1)
    # Damage that nothing has read yet would count against a later fault's two bad disks.
    cluster.kill([node for node in victims if cluster.is_running(node)])
    data_folders.swap(victims)
    cluster.start(victims)


def outvote_the_owner(stage: Stage) -> None:
    """Two followers forget writes that the other two never saw, while the owner is down."""
    cluster, (owner, old, empty) = stage.cluster, stage.neighbours(3)
    keep_old_copies(stage, old)
    cluster.cut_off(owner + old + empty)
    time.sleep(0.5)
    cluster.kill(owner + old + empty)
    data_folders.swap(old + empty)
    cluster.heal()
    cluster.start(old + empty)
    time.sleep(1)
    stage.ask_late(old + empty)
    time.sleep(5)
    cluster.start(owner)


def kill_all_with_bad_disks(stage: Stage) -> None:
    old, empty = stage.neighbours(2)
    keep_old_copies(stage, old)
    stage.cluster.kill(stage.cluster.nodes)
    data_folders.swap(old + empty)
    stage.cluster.start(stage.cluster.nodes)
