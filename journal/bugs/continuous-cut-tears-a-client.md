# A continuous backup can have a client's second write without its first

**Open.** A model found it by reading. `known_bug_a_continuous_backup_never_has_a_clients_second_write_without_its_first` now shows it, with one clock 100 ms ahead.

**Cause.** A cut follows stamps, which messages carry between shards and clients do not.

**Why no reader can mend it.** Let two shards each log a write, with stamps closer than their clocks may differ. The logs are the same whichever the client made first, so only a cut with both or neither is safe.
Under steady load each write has such a neighbour, and no cut is left.

| Way, each only reasoned | Against it |
|---|---|
| Hold each answer until every clock has passed its stamp | It is right, but each write would wait 125 ms or more |
| Raise [an export's barrier](k13-export-skew.md) now and then | All writes would wait for the furthest node each time, and only those moments could be restored |
| Have gateways carry the stamp from answers to requests | It would mend a client that keeps to one gateway, but not this story. It changes every request and answer on the wire. **It is the next thing to try** |
| Have clients carry it in a header | It would mend Roost's own clients, and no others |
