//! Roost's rules for load.
//!
//! - Whoever has a queue refuses what has waited too long in it: the [`Shedder`].
//! - Whoever is refused sends little more than is accepted: the [`AdaptiveLimit`].
//! - Whoever is behind says so: the [`Overrun`].
//! - Whoever hears that a queue is long keeps its own excess: the [`Window`].
//! - Few tries are repeated only for being late: the [`RetryBudget`].
//!
//! None reads a clock. Each takes the instants of its caller, of any type `T`.

mod limit;
mod overrun;
mod retries;
mod shedder;
mod window;

pub use limit::AdaptiveLimit;
pub use overrun::Overrun;
pub use retries::RetryBudget;
pub use shedder::{DoorShedder, Shedder};
pub use window::Window;
