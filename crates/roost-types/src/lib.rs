//! What every layer of Roost's core shares. It has no I/O, clock or randomness of its own.
//!
//! - [`ids`], [`time`] and the [`cluster`]'s map.
//! - What nodes say to each other ([`wire`]).
//! - [`background`]: one budget for all the work that no caller waits for.

pub mod background;
pub mod bugs;
pub mod cluster;
pub mod codec;
pub mod collections;
mod counters;
pub mod ids;
pub mod ration;
pub mod rows;
pub mod time;
pub mod trace;
pub mod wire;

pub use counters::Counters;
