# Layers that the compiler holds

**Problem.** In 0.1.0, 84 of the core's 148 files were one import cycle. Every part wrote to the same two queues in `Context`, and some read them back: the
links took the shards' messages out of the driver's list to pace them, and watches fished in it for the responses to their polls. The router decoded the
owner's rows. Messages were defined beside the code that handled them, so `io.rs` needed every layer and every layer needed `io.rs`.

**Decision.** Six crates, listed in [the architecture](../docs/internals/architecture.md#the-code). Every message is defined in `roost-types/src/wire`. Each layer
keeps its own outputs, and `node.rs` collects them after each call.

| Layer | What it can emit |
|---|---|
| Storage | Tasks for the disk |
| Raft | Messages to members, and news of commits to gateways |
| Transport | Messages for the network, and reports of slow links |
| Objects | Effects, and seven kinds of message, each by a method of its own |
| Gateway and read replicas | Responses, updates and messages, through one `Outbox` that no lower crate can name |

## Options

Only the last was built.

- **A `Context` that is generic over a trait of outputs.** No signature changes, and the order of all outputs is kept. But every layer would see a
  trait object, and the links need a queue of their own anyway, since they hold packets back.
- **A wrapper round `Context` for each layer, with `Deref`.** It hides what a function can emit, and two fields cannot be borrowed through it at once.
- **Plain values, passed as `out`.** A signature now says whether a function can send, and many that took `&mut Context` take `&Context`.

## What it cost

- **Lines.** The three commits added 490 lines of Rust, tests included. Most are longer signatures and imports.
- **Order.** A batch now lists its messages for the network after its other outputs. Within each of the two lists the order is as it was. With the
  simulator made to list them that way on both sides, 60 seeds gave the same tally before and after.
- **Speed.** None that could be seen. The table has the median CPU time of eight seeds in a release build, over five runs side by side. The machine was
  overloaded and single runs took from 4.9 to 8.4 s, so a loss of a few percent would not show.

| Step | Before | After |
|---|---|---|
| Types and storage (1cf8dbc) | 5.18 s | 5.08 s |
| Outputs and the other three crates (8198cb1, fd0b8c6) | 5.47 s | 5.48 s |

## What did not go where it was planned

- The background scheduler is in `roost-types`, not with the copier. `Context` holds it, and the transport needs `Context` but no storage.
- `Patch` and `WriteSet` are there too, since messages carry them.
- The records of the channel between shards stay in `roost-objects`. They are stored rows, and the wire carries them as bytes.
- Read replicas still read an object's header, through types that `roost-objects` exports.

## The check

`scripts/check-imports` treats a folder as one unit among its siblings, follows re-exports to where an item is defined, and fails if a folder is on a cycle.
Files of one folder may need each other. It reads the source as text, so it does not see what a macro or a glob import brings in.
Its first run found cycles in seven crates. Most were a constant or a small type that lived in a `lib.rs` or a `mod.rs`. In `roost-node` the `Handle`
held state from six folders that all took a `Handle`, so that state moved below it.
