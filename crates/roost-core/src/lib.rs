//! Roost's decisions, with no I/O, clock or randomness of their own.
//!
//! A driver, either a real node or the simulator, feeds a [`Node`] with [`io::Input`]s and acts
//! on its [`io::Output`]s. The node alone routes between the layers, each of which is a crate that
//! keeps its own outputs. From the bottom up:
//!
//! - [`roost_types`]: ids, time, the cluster's map, requests and every [`wire`] message.
//! - [`storage`]: rows in layers, the write-ahead log, checkpoints, and the [`copier`].
//! - [`shard`]: one replicated log and one lease for each shard.
//! - [`roost_transport`]: paths, retransmission and failure detection between two nodes.
//! - [`owner`]: what a shard's leader does with it: objects, the directory and moves.
//!
//! This crate adds the gateway ([`route`]), the read replicas ([`snapshot`]), [`watch`]es and the
//! [`runner`]s, which let the shards that a node leads run on other threads. It re-exports what
//! a driver needs of the layers below, so a driver depends on it alone.

pub mod cadence;
pub mod io;
mod knobs;
mod node;
mod outbox;
pub mod proof;
pub mod route;
pub mod runner;
pub mod snapshot;
pub mod turn;
mod unsynced;
pub mod watch;

pub use roost_objects::{self as owner, placement};
pub use roost_raft as shard;
pub use roost_storage::{self as storage, copier};
pub use roost_types::{
    Context, Counters, HoldUp, background, bugs, cluster, codec, collections, ids, request, time,
    token_bucket, trace, wire,
};

pub use knobs::Knobs;
pub use node::{Node, Start};
