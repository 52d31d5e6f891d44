//! Roost's I/O: the shell that drives a [`roost_core::Node`] with a real disk, links and clients.
//!
//! A node's threads are fixed when it starts, and each kind has its modules. The driver does the work
//! of the client, shard and copies threads where there are too few cores for those.
//!
//! | Threads | Modules | Work |
//! |---|---|---|
//! | Client | `http`, `client`, `local_reads` | Connections, tokens, admission and most snapshot reads |
//! | The driver | `driver`, `link`, `connection` | Routing, followed shards, and every packet and sync |
//! | Shard | `shard` | Led shards and their turns |
//! | Copies | `driver::keeper_thread` | Snapshot copies, and their feeds to other nodes |
//! | Watch | `watch_thread`, `watch` | Watched methods. Client threads pass their results on |
//! | Log and store | `disk` | Checkpoints, and the syncs that the driver cannot start itself |
//! | Effects and routes | `tenant` | The app's async code |
//! | Backup | `admin::shipping` | Ships the logs of led shards. It starts with the first continuous backup |
//! | The watchdog | `turns`, `aside` | Replaces any thread that a turn holds up |
//!
//! Other threads reach the driver through its `inbox`.

pub mod admin;
mod aside;
mod backup_progress;
pub mod blocks;
mod build;
mod client;
mod clock;
pub mod config;
mod connection;
mod counters;
mod crash;
pub mod disk;
mod driver;
mod errands;
mod faults;
pub mod fields;
mod file_work;
mod handle;
mod hold_ups;
mod http;
mod in_cluster;
mod inbox;
mod link;
mod local_reads;
mod metrics;
mod process;
pub mod releases;
mod run;
mod shard;
mod slow_reads;
mod tenant;
mod trace;
mod turn_start;
mod turns;
mod watch;
mod watch_thread;

pub use build::describe_build;
pub use connection::WireVersions;
pub use crash::{StackChecked, catch_crash_signals};
pub use faults::{Faults, Partition, Slow};
use handle::Handle;
pub use process::descriptors::make_room_for_files;
pub use process::log_queue;
pub use process::startup::{Barred, handle_early_signals};
pub use run::run;
