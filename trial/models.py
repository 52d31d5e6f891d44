"""Cuts models out of world-240.json."""
import json, re, sys
world = json.load(open("topologies/world-240.json"))
def cut(name, metros):
    keep = [i for i, s in enumerate(world["sites"]) if re.sub(r"\d+", "", s["name"]) in metros]
    sites = [world["sites"][i] for i in keep]
    json.dump({"sites": sites, "rtt_ms": [[world["rtt_ms"][a][b] for b in keep] for a in keep]}, open(f"{sys.argv[1]}/{name}.json", "w"))
    return [s["name"] for s in sites]
names = cut("hot", {"ams", "fra", "lon", "bos"})
print(len(names), names.index("ams3"), names.index("fra3"))
cut("calm", {"lax", "syd"})
