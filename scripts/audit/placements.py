"""Has objects born, moved and drawn away while the cluster is calm, and notes where each goes."""

from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, in_region, region_of, sites_of
from local_cluster import Node
from record import Call, Rule, Whereabouts, now
from users import User, unique

FOLLOWS_WITHIN_S = 5


def put(register: str, birth_site: str | None = None) -> Call:
    return Call(
        register, "put", {"value": unique("v")}, "write", unique("k"), birth_site=birth_site
    )


class Placements:
    """The trials of one caller."""

    def __init__(self, cluster: Cluster, home: Node) -> None:
        self.cluster, self.user = cluster, User(cluster, home, [], home.name)

    def bear(self, suffix: str = "", birth_site: str | None = None) -> str:
        register = unique("register/placed-") + suffix
        self.user.insist(put(register, birth_site))
        return register

    def expect(self, rule: Rule, register: str, allowed: list[str]) -> None:
        owner = self.user.insist(Call(register, "get", {}, "read")).owner
        self.cluster.record.whereabouts.append(Whereabouts(rule, register, allowed, [owner]))

    def try_births(self, named: str, hinted: str) -> None:
        self.expect("birth", self.bear(), [self.user.home.site])
        self.expect("birth", self.bear(f"@{named}"), [named])
        self.expect("birth", self.bear(f"@{named}", hinted), [hinted])

    def try_births_of_reserved_ids(self, far_node: Node) -> None:
        """A read or a refusal from afar does not decide where the object is born."""
        for _ in range(3):
            read, refused = unique("register/placed-"), unique("register/placed-")
            for touch in (
                Call(read, "get", {}, "read"),
                Call(refused, "cas", {"expect": "never", "value": unique("v")}, "write"),
            ):
                self.user.send(touch, far_node)
                self.user.insist(put(touch.target))
                self.expect("birth", touch.target, [self.user.home.site])

    def try_a_move(self, site: str) -> None:
        register = self.bear()
        self.cluster.move(register, site)
        self.expect("move", register, [site])

    def try_demand(self, far_site: str) -> None:
        near = sites_of(in_region(self.cluster.nodes, region_of(self.user.home.site)))
        register, deadline = self.bear(f"@{far_site}"), now() + FOLLOWS_WITHIN_S
        while now() < deadline and self.user.insist(put(register)).owner not in near:
            pass
        self.expect("demand", register, near)


def try_from_every_node(cluster: Cluster) -> None:
    sites = sites_of(cluster.nodes)

    def try_from(node: Node) -> None:
        trials, here = Placements(cluster, node), sites.index(node.site)
        trials.try_births(named=sites[here - 1], hinted=sites[here - 2])
        trials.try_a_move(sites[here - 3])
        far_site = "lon1" if region_of(node.site) == "nyc" else "nyc1"
        trials.try_births_of_reserved_ids(next(it for it in cluster.nodes if it.site == far_site))
        trials.try_demand(far_site)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(try_from, cluster.nodes))
