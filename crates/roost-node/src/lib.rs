//! Roost's I/O: the shell that drives a [`roost_core::Node`] with a real disk, links and clients.
//!
//! One thread runs the core, its links and its clients, in batches. Others only sync the disk,
//! write checkpoints, run the tenant's async code, watch for a handler that hangs, and take the
//! clients of a hot object's owner.

pub mod admin;
mod build;
mod clock;
pub mod config;
pub mod disk;
mod driver;
mod handle;
mod http;
mod link;
mod metrics;
mod net;
mod renewal;
mod run;
mod side_thread;
mod tenant;
mod watch;

pub use build::describe_build;
use handle::Handle;
pub use link::{Faults, Partition, Slow};
pub use run::run;
