"""What a part is given: its options, a folder, and clusters that end when it does."""

import json
import random
from contextlib import ExitStack, suppress
from pathlib import Path
from signal import SIGKILL

from cluster import Cluster
from local_cluster import ROOST, ROOT, Stuck
from options import Options
from record import Json, Record

METRO_RTT_MS = 2


class Lab:
    def __init__(self, options: Options, folder: Path, cleanup: ExitStack) -> None:
        self.options, self.folder, self.cleanup = options, folder, cleanup
        self.dice = random.Random(options.seed)
        self.clusters: list[Cluster] = []

    def world(self, sites: int = 10) -> Path:
        return ROOT / f"topologies/world-{sites}.json"

    def part_of_the_world(self, names: list[str]) -> Path:
        world = json.loads(self.world().read_text())
        kept = [at for at, site in enumerate(world["sites"]) if site["name"] in names]
        round_trips = [[world["rtt_ms"][a][b] for b in kept] for a in kept]
        return self.topology([world["sites"][at] for at in kept], round_trips)

    def metro(self, sites: int) -> Path:
        """Sites that are all near each other. With five, every node is in every shard."""
        places = [{"name": f"nyc{n + 1}", "lat": 40 + n / 10, "lon": -74} for n in range(sites)]
        round_trips = [[METRO_RTT_MS * (a != b) for a in places] for b in places]
        return self.topology(places, round_trips)

    def topology(self, places: list[Json], round_trips: Json) -> Path:
        path = self.folder / f"sites-{len(places)}.json"
        path.write_text(json.dumps({"sites": places, "rtt_ms": round_trips}))
        return path

    def found(
        self,
        record: Record,
        topology: Path,
        payment_url: str = "",
        binary: str = ROOST,
        nodes_per_site: int | None = None,
    ) -> Cluster:
        cluster = Cluster(self.folder / f"cluster-{len(self.clusters)}", topology, record, binary)
        if payment_url:
            cluster.env["LARKSPUR_PAYMENT_URL"] = payment_url
        self.clusters.append(cluster)
        self.cleanup.callback(cluster.stop, SIGKILL)
        nodes_per_site = nodes_per_site or self.options.nodes_per_site
        cluster.found("--topology", topology, "--nodes-per-site", nodes_per_site)
        return cluster

    def save_statuses(self) -> None:
        for cluster in self.clusters:
            with suppress(Stuck):
                (cluster.folder / "status.txt").write_text(cluster.run("status"))
