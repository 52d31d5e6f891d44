"""Trials of what the run has left behind: new sites, removed nodes and used keys.

They follow the last reads, so they give the cluster no more time for those.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from client import Client
from cluster import Cluster, sites_of
from local_cluster import Node, until
from placements import Placements
from record import NO_ANSWER, Call, now
from users import User, append, calls_of, unique

KEY_LIFETIME_S = 15 * 60
KEYS_REUSED = 200


def try_the_sites(cluster: Cluster, founders: list[str]) -> None:
    """An added site takes objects, and ids that end in a removed site's name still work."""
    trials = Placements(cluster, cluster.nodes[0])
    for site in set(sites_of(cluster.nodes)) - set(founders):
        trials.try_a_move(site)
    for site in sites_of(cluster.removed):
        trials.expect("birth", trials.bear(f"@{site}"), sites_of(cluster.nodes))


def call_the_removed(cluster: Cluster, logs: list[str]) -> None:
    """Starts each removed node from its old folder. One that knows of its removal ends at once."""

    def is_up(node: Node) -> bool:
        return cluster.is_running(node) and node.ask("/metrics") is not None

    cluster.start(cluster.removed)
    until(
        "the removed start",
        lambda: all(is_up(n) or not cluster.is_running(n) for n in cluster.removed),
    )
    with ThreadPoolExecutor(256) as pool:
        for node in filter(is_up, cluster.removed):
            for call in calls_of(logs):
                pool.submit(Client(cluster.record.calls_of_the_removed).send, node, call)


def reuse_keys(cluster: Cluster, dice: random.Random) -> None:
    """Sends other values under the keys of appends that succeeded."""
    young_enough = now() - KEY_LIFETIME_S + 120
    firsts = [
        call
        for call in cluster.record.calls
        if call.method == "append" and call.key and call.answer and call.began > young_enough
    ]

    def reuse(first: Call) -> None:
        client, call = Client(cluster.record.reused_keys), append(first.target, first.key)
        until(
            f"{first.key} is judged",
            lambda: (
                client.send(dice.choice(cluster.nodes), call).status not in (NO_ANSWER, 429, 503)
            ),
        )

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(reuse, dice.sample(firsts, min(len(firsts), KEYS_REUSED))))


def reuse_a_key_for_a_long_number(cluster: Cluster) -> None:
    """The two numbers are the same as floats."""
    node, key = cluster.nodes[0], unique("key")
    first, second = (
        Call("register/long", "put", {"value": 10**20 + last}, "write", key) for last in (1, 2)
    )
    User(cluster, node, [], key).insist(first)
    Client(cluster.record.reused_keys).send(node, second)
