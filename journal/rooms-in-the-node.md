# Rooms in the node

**Problem.** `roost-node` had 37 modules side by side. 42 files reached, 193 times, into one `Shared` of 19 fields, so nothing said which part could touch which state. The threads are to be redesigned, and that needs parts which can be given to other threads one at a time. The core also depended on all of `roost-sdk`, though it uses only the contract of a turn.

**What was done.** Four crates were split off: `roost-api`, `roost-config`, `roost-disk` and `roost-process`. The rest is seven rooms in a fixed order, which `lib.rs` lists and `scripts/check-imports` reads from that list. `Shared` is gone. Each room has a state of its own and a handle to it, and a function's argument says which room it can reach.

| Option | For | Against |
|---|---|---|
| Folders only, and keep `Shared` | No edits but paths | `net` could still lock `front`'s state. The order would be only a picture |
| Each handle dereferences to the next room down | Hardly a call changes | `node.blocks` would not say whose it is, and a field could shadow another room's |
| **Each handle dereferences to the `Hub` only, and names the rooms below** | `node.exec.blocks` says whose it is. The compiler refuses a reach upwards | About 150 calls changed |
| Channels between all rooms | No shared state at all | It changes the timing of every request, and belongs with the redesign of the threads, where it can be measured |

Calls downwards are still plain calls. Upwards there are only messages: the driver's inbox, the links' events and the watches' mailbox.

**What had to change to get an order.** Five things pointed upwards.

- The inbox carried the links' connections. The links now have their own queue, and the inbox only says that it has something.
- `Handle::request` answered snapshot reads on client threads, which runs an app's code. That is `Exec::call` now, and `Hub::request` always goes to the core. So a release's files are now read through the core, which is off any client's path.
- Links told the clients' gate that the node was informed of removed keys. That state is `net`'s.
- Finished turns were put in the watches' state. The mailbox is `exec`'s, and the watches hold it too.
- The core asked the SDK which hook a presence call would run. The node asks now.

**Wrong guess.** The sketch had client threads in `front`. But the driver, the counters and the readers all keep state for each of those threads, so they are in `hub`.
