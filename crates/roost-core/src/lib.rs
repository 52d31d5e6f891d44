//! Roost's decisions, with no I/O, clock or randomness of their own.
//!
//! A driver, either a real node or the simulator, feeds a [`Node`] with [`io::Input`]s and acts
//! on its [`io::Output`]s. From the bottom up:
//!
//! - [`storage`]: rows in layers, the write-ahead log and checkpoints.
//! - [`background`]: one budget for all the work that no caller waits for.
//! - [`copier`]: paced, resumable copies of rows that go on changing.
//! - [`shard`]: one replicated log and one lease for each shard.
//! - [`owner`]: what a shard's leader does with it: objects, the directory and moves.
//! - [`placement`]: when an object should move, and where.
//! - [`snapshot`]: copies that answer reads away from the owner.
//! - [`route`]: getting a request to its object and the answer back.

pub mod cadence;
pub mod io;
mod knobs;
mod node;
mod outbox;
pub mod route;
pub mod snapshot;
pub mod turn;

pub use roost_objects::{self as owner, placement};
pub use roost_raft as shard;
pub use roost_storage::{self as storage, copier};
pub use roost_types::{
    Context, Counters, background, bugs, cluster, codec, collections, ids, ration, request, time,
    trace, wire,
};

pub use knobs::Knobs;
pub use node::{Node, Start};
