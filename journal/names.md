# The field's own words

The first release named its parts by metaphor: errands, letters, parcels, a farewell, a charter. Its glossary needed a
second table, only to translate the source. Many type names also meant two or more things, so a search for one found the others.

## What changed

| Was | Is | Why not the obvious word |
|---|---|---|
| Errand; a copy of a request | `PendingRequest`; a try | `try` is a keyword, so the field is `try_id` |
| `RouteMessage`; parcel | `Datagram`; `Packet` | As in QUIC, only the packet is numbered and acknowledged |
| Post | `Dispatcher` | "Transport" is the crate beneath it, and a "forwarder" is a node on the way |
| Letter | `Message` | |
| Farewell; ration | `DrainState`; `TokenBucket` | |
| Witness | Attester | Raft's witness holds no data, and ZooKeeper's observer has no vote |
| Charter; amendment | `ClusterConfig`; `ConfigChange` | |

`scripts/twin-types` keeps each name in the core to one type.

Postcard stores no names, so the wire and the disk are unchanged. JSON does: `charter.json`, the admin API and the class
`roost_ledger` keep theirs, by `serde(rename)` where a field has changed. The client's `patience` is public, and stays.

A rename can change behaviour when its new name shadows a variable of the same type. So 60 seeds were run before and after the
router's renames, and printed the same tally.

## What did not work

- Long names cost lines. `MachineFaults` for the simulator's `Hazards` made the formatter split several statements and explained
  no more, so it was dropped.
- The search for dead code found almost none. Each public function, constant and field outside the SDK and the client was marked
  `#[deprecated]`, and the compiler then listed every use. Two functions could be deleted.
