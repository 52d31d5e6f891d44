# A continuous backup can have a client's second write without its first

**Fixed** for clients that stamp or keep one gateway: see [what a route keeps](../route-terms.md#the-stamp). A model found it by reading, and one clock that is 100 ms ahead shows it.

**Cause.** A cut follows stamps, which messages carry between shards and clients do not.

**Why no reader can mend it.** Let two shards each log a write, with stamps closer than their clocks may differ. The logs are the same whichever the client made first, so only a cut with both or neither is safe.
Under steady load each write has such a neighbour, and no cut is left.

| Way, each only reasoned | Against it |
|---|---|
| Hold each answer until every clock has passed its stamp | It is right, but each write would wait 125 ms or more |
| Raise [an export's barrier](k13-export-skew.md) now and then | All writes would wait for the furthest node each time, and only those moments could be restored |
| Have gateways carry the stamp from answers to requests | It would mend a client that keeps to one gateway, but not this story. It changes every request and answer on the wire. |
| Have clients carry it in a header | It would mend Roost's own clients, and no others |
