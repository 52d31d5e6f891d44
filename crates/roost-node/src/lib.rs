//! Roost's I/O: the shell that drives a [`roost_core::Node`] with a real disk, links and clients.
//!
//! The node is divided into rooms, each with its own state and its own handle. A room may use only
//! those below it in this table, and reaches those above it by messages alone. `scripts/check-imports`
//! holds that order.
//!
//! | Room | Job |
//! |---|---|
//! | `driver` | The event loop: feeds the core in batches, and passes on what it decides |
//! | `front` | Clients: HTTP, WebSocket, tokens, admission and watches |
//! | `admin` | Handlers of operators' requests. It has no state |
//! | `control` | Background work: the ledger, deploys, upkeep and the backup |
//! | `net` | Links to peers |
//! | `exec` | Runs apps' code |
//! | `hub` | The node's folder, and the driver's inbox, by which all rooms reach the core |
//!
//! A call enters at `front`, waits in the `hub` for the `driver`, and may cross `net` to its owner,
//! whose `exec` runs it. `roost-disk` makes it durable.
//!
//! A node's threads are fixed when it starts. The driver does the work of the client, shard, copies
//! and far links' threads where there are too few cores for those.
//!
//! | Threads | Modules | Work |
//! |---|---|---|
//! | Client | `front`, `exec::local_reads` | Connections, tokens, admission and snapshot reads |
//! | The driver | `driver`, `net`, `control` | Routing, followed shards, near links and every sync |
//! | Near links | `net::link::lending` | Those of a driver that keeps packets waiting |
//! | Far links | `net::link::far` | All other links, and handshakes with peers |
//! | Shard | `exec::shard` | Led shards and their turns |
//! | Copies | `driver::keeper_thread` | Snapshot copies, and their feeds to other nodes |
//! | Watch | `front::watch::thread` | Watched methods. More start when one is full. Client threads pass their results on |
//! | Log and store | `roost-disk` | Checkpoints, and the syncs that the driver cannot start itself |
//! | Effects and routes | `exec::tenant` | The app's async code |
//! | Backup | `control::shipping` | Ships the logs of led shards. It starts with the first continuous backup |
//! | The watchdog | `exec::turns`, `exec::aside` | Replaces any thread that a turn holds up |

pub mod admin;
mod clock;
pub mod control;
mod driver;
pub mod exec;
mod front;
mod hub;
mod net;
mod reply;
mod run;
mod stop_signals;
mod tcp_info;

pub use exec::build::describe_build;
pub use exec::crash::{StackChecked, catch_crash_signals};
pub use net::connection::WireVersions;
pub use net::faults::{Faults, Partition, Slow};
pub use run::run;
