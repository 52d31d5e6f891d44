//! Roost's rules for load.
//!
//! - Whoever has a queue refuses what has waited too long in it: the [`Shedder`].
//! - Whoever is refused sends little more than is accepted: the [`AdaptiveLimit`].
//! - Whoever hears that a queue is long keeps its own excess: the [`Window`].
//! - Few tries are repeated only for being late: the [`RetryBudget`].
//!
//! None reads a clock. Each takes the instants of its caller, of any type `T`.

mod limit;
mod retries;
mod shedder;
mod window;

pub use limit::AdaptiveLimit;
pub use retries::RetryBudget;
pub use shedder::{DoorShedder, SHORT_WAIT, Shedder, is_late};
pub use window::Window;
