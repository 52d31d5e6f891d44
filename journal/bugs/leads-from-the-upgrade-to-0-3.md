# Two sightings from the upgrade to 0.3.0

The model tester of releases saw each once, on the way from 0.2.0. We followed them by reading, and changed no code.

| Sighting | Cause | Now |
|---|---|---|
| `finish-upgrade` returned before the wide shards served | They were founded once wire 6 came into force | Wire 7 founds no shard, so the upgrade from 0.3.0 has no such moment |
| A block that was lifted came back for 3 s on two nodes, as they were upgraded | They had been on 0.2.0, which has no blocks, and started with the list that they had saved | Any node that is down at an `unblock` does so until a peer tells it, and the manual says so. Its calls are refused and change nothing. To drop saved blocks at a start would run the handler that has just crashed the node |
