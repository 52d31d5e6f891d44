# Following a request through the logs

A slow purchase left no line in any log, and a failed effect's line could not be tied to the request behind it.

| Option | Against it |
|---|---|
| Spans exported to a collector | A cost for every request, and a service to run |
| A field in each stored task, message and effect | Rows are positional, so every old one would need a migration |
| A row of its own for each traced task | Every task would have to look for it |
| **The id rides on the lineage, and ends its row** | A traced message needs two new variants |

A lineage already follows every chain of causes. The id is no part of its hash, so effects keep their keys. A row without an id is byte for
byte what it was, and a request without one pays a byte on the wire and a look for two headers. That cost was not measured.

The gateway keeps nothing of an untraced call, so its line has no object. A bad header is cut and cleaned, not refused, since a proxy may have
added it to requests that worked before.

An alert on plain latency cannot be tight, since a tenth of honest calls cross an ocean. So one pages at 500 ms, and another looks at a sample
of calls less the round trip to their owners.
