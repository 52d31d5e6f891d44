//! A leader's decisions about its shard's members: confirming, replacing and standing in for them.
//!
//! Both [`Repair`] and [`StandIns`] only read the log and the followers' progress. The leader appends
//! the membership that they propose.

mod repair;
mod stand_in;

pub use self::repair::{Confinement, Interruption, Repair};
pub use self::stand_in::{StandIns, direct_stand_ins};
