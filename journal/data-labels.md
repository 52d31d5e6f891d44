# Saying whose data a folder holds

A node took any folder for its own ([the bug](bugs/foreign-data-folder.md)). The mend had to let d031bd6 open the folder again after a rollback, and had to
survive operators who copy `log/` and `store/` one by one. The options were reasoned about; only the last was built, and none has a cost worth timing.

| Where the owner is written | Why not |
|---|---|
| In `format`, or a file beside it | It stays behind when the two parts are set aside and put back, and so blesses whatever is put there. |
| In the checkpoint | The last release could not decode it. It is read only once the store is open, and a log with no checkpoint has none. |
| In the log's tag, derived from the cluster's id | A foreign log would look like an empty one, and not be refused. Old logs have random tags. |
| In each entry, checked by the leader | The strongest, since it needs no label. It changes the wire, and a foreign disk is by then already written to. |
| **A file in each part** | Chosen. It travels with the data, is read before anything else, and the last release passes over it. |

A label has a checksum. Without it a flipped bit would read as another owner, and the node would refuse to start where it should catch up.

## Data with no label

Labelling whatever is found blesses a foreign folder, and refusing it stops every upgrade.

| Rule | Why not |
|---|---|
| Adopt once, and note that outside `data/` | After a rollback the last release may rightly make new data, and the second upgrade would refuse it. |
| Adopt if the logged incarnations fit a peer's | It needs peers before the disk is open, and after a stop of all nodes nobody can answer. |
| Later, take such data for an empty disk | It might be another cluster's only copy, and would be moved. Three such nodes would stop a shard that has all its data. |
| **Adopt until `finish-upgrade`, and then only on an operator's word** | Chosen. That command needs every node to have started on this release, so all live data has a label by then. |
