//! A leader's decisions about its shard's members: confirming and replacing them.
//!
//! Both [`Repair`] and [`StandIns`] only read the log and the followers' progress. The leader appends
//! the membership that they propose.

mod old_leaders;
mod repair;
mod stand_in;

pub use self::old_leaders::OldLeaders;
pub use self::repair::{Confinement, Repair};
pub use self::stand_in::{StandIns, direct_stand_ins};
