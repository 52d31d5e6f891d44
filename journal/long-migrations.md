# Migrations of any size

## The problem

A migration ran within its object's next turn. One that indexed 60,000 rows passed the deploy and then met the 35 ms of a turn. So every call got 500, the rollback was refused, and `roost status` said healthy.
A model that tried Roost as a new user found that. A model did this work too.

A migration is a plain function. It may keep a total in a variable, and may not be safe to repeat, as `cents.set(dollars.take() * 100)` is not. Those that exist had to keep working unchanged.

## Options

| Option | |
|---|---|
| A second kind of migration, with a function for each row | Not built. It alone can resume at any row. But the plain loop would still shut its object, and that is what people write |
| Run the function again in each step, with its scan begun at a cursor | Not built. A variable that sums rows would silently be wrong |
| One long turn with no limits | Not built. All its changes would be in memory, with a view of the shard held meanwhile, and no progress to show |
| **Pause the function between two uses of a row, on a thread of its own** | Built. Each step is an ordinary turn, so quotas, blocks, logs and the watchdog apply. The logic is in `roost-sdk`, for both languages |

| Where its changes go | |
|---|---|
| Into the object's rows | A failure halfway would leave neither schema |
| Staged as differences, and merged after a commit | Exports, the change feed and nodes of 0.4.0 would each have to learn to merge them |
| **Staged whole, and committed as the restore of one object is** | Built. Nothing after the commit is new, and no format changes. The price is that every row is written twice |

A migration of up to 512 uses of rows still runs in the call's own turn, on a copy too. A longer one sends snapshot reads and watches to the owner. A shard runs four at once.

## What it does not do

- **The object answers no call meanwhile.** A function may change any row, so none is known to be migrated before it returns.
- **A failover or a move begins the function again,** unless it had returned. Its variables were in the old owner's memory, and Rust cannot save a stack. Copying and placing do go on from where they were.
- **There is still no rollback to a lower schema,** since other objects may have migrated. The way back from a failure is a mended migration under the same schema, and the old rows are whole for it.
- A failure is known only to its owner's process. After a failover, `roost status` shows it again at the next call.

## Figures

The index of the report, in TypeScript, on a four-core owner in a metro of five. The machine was overloaded, and each is one run. Bystanders wrote 500 times a second to the same node.

| Rows | Uses of rows in a step | Until the call is answered | Bystanders' p50 before, and meanwhile, in ms |
|---|---|---|---|
| 60,000 | 512 | 2.3 s | 3.2, 8.0 |
| 1,000,000 | 512 | 43 s, of which the function took 26 | 2.6, 4.7 |

Such a step holds its shard's thread for about 3.5 ms, so steps were cut to 128 uses. The node's heap grew by 211 MiB for the million, which has a million new rows.

## Tests

`stories/long_migrations.rs` compares the result with that of a host that runs the function whole. It crashes or moves the owner in each part, cuts each with an export, and has a timer, a snapshot read, a delete and a failure.
The sandbox's `long_migrations.rs` has a watch begin one on real nodes, and reads the status. One story adds crashes, moves and deploys at random times, and passed 30 seeds.
