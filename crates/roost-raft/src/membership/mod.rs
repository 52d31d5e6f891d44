//! A leader's decisions about its shard's members: confirming and replacing them.
//!
//! [`Repair`] only reads the log and the followers' progress. The leader appends the membership that
//! it proposes.

mod repair;

pub use self::repair::{Confinement, Repair};
