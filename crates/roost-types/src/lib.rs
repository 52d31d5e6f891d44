//! What every layer of Roost's core shares. It has no I/O, clock or randomness of its own.
//!
//! - [`ids`], [`time`] and the [`cluster`]'s map.
//! - What a client asks of an object ([`request`]), and what nodes say to each other ([`wire`]).
//! - The [`Context`] in which every layer of one node runs.
//! - [`background`]: one budget for all the work that no caller waits for.

pub mod background;
pub mod bugs;
pub mod cluster;
mod code;
pub mod codec;
pub mod collections;
mod context;
mod counters;
pub mod ids;
mod overwork;
pub mod prefetch;
pub mod request;
pub mod rows;
mod spreading;
pub mod time;
pub mod token_bucket;
pub mod trace;
mod turn;
pub mod wire;

pub use self::code::{Code, KnownDeploy};
pub use context::{Context, NodeView};
pub use counters::Counters;
pub use overwork::HoldUp;
pub use spreading::{Heats, Spreading};
pub use turn::{PreparedTurn, TurnResult};
