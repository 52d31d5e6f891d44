//! Roost's one rule for load, in two halves.
//!
//! - Whoever has a queue refuses what has waited too long in it: the [`Shedder`].
//! - Whoever is refused sends little more than is accepted: the [`AdaptiveLimit`].
//!
//! Neither reads a clock. Each takes the instants of its caller, of any type `T`.

mod limit;
mod shedder;

pub use limit::AdaptiveLimit;
pub use shedder::Shedder;

use std::time::Duration;

/// Both halves stand down once they have had no sign of overload for this long.
const CALM_AFTER: Duration = Duration::from_secs(1);
