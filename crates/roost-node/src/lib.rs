//! Roost's I/O: the shell that drives a [`roost_core::Node`] with a real disk, links and clients.
//!
//! One thread, the driver, runs the core and its links in batches. A fixed number of client threads
//! serve connections, or the driver does on one core. Other threads only sync the disk, write
//! checkpoints, read and write other files and standard error, run the tenant's async code,
//! and watch for a handler that hangs.

pub mod admin;
mod aside;
pub mod blocks;
mod build;
mod client;
mod clock;
mod conduct;
pub mod config;
mod connection;
mod counters;
mod crash;
mod descriptors;
pub mod disk;
mod driver;
mod effects;
mod faults;
mod file_work;
mod handle;
mod hold_ups;
mod http;
mod in_cluster;
mod inbox;
mod known_gaps;
mod link;
mod local_reads;
pub mod log_queue;
mod metrics;
mod net;
mod random;
mod renewal;
mod run;
mod shard;
mod side_thread;
mod slow_reads;
mod startup;
mod stopwatch;
mod tenant;
mod trace;
mod turns;
mod watch;
mod watch_thread;

pub use build::describe_build;
pub use connection::WireVersions;
pub use crash::{StackChecked, catch_crash_signals};
pub use faults::{Faults, Partition, Slow};
use handle::Handle;
pub use run::run;
pub use startup::{Barred, handle_early_signals};
