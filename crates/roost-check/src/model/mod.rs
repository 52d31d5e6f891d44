//! What is known of an object's state, for each class.
//!
//! A model remembers each fact with the count of unseen turns at which it was last certain. While
//! that count stands the fact must hold. Once it has risen the fact may differ, but only in a way
//! that a suspected write or a timer accounts for.

mod cart;
mod queue;
mod register;
mod seat_map;
mod sequence;

pub use cart::Cart;
pub use queue::Queue;
pub use register::Register;
pub use seat_map::SeatMap;
pub use sequence::Sequence;

use crate::{Call, Limits, Micros, Reply};

/// The default is the empty object.
pub trait Model: Default {
    /// Notes a write that any unseen turn from now on may be.
    fn suspect(&mut self, call: &Call);

    /// Takes in the next answer, or says why it cannot be right.
    fn step(&mut self, step: &Step<'_>) -> Verdict;
}

pub type Verdict = Result<(), String>;

pub struct Step<'a> {
    pub call: &'a Call,
    pub reply: &'a Reply,
    pub sent: Micros,
    /// The turn that made this answer's version had run by then.
    pub existed_by: Micros,
    /// Unseen turns since the object was empty. Never decreases.
    pub unseen: u64,
    pub limits: Limits,
}

impl Step<'_> {
    /// Whether it was sent in time to be the turn that made its version.
    fn may_have_made_its_version(&self) -> bool {
        self.sent <= self.existed_by
    }

    fn misfit(&self) -> Verdict {
        Err(format!("{:?} is no answer to {:?}", self.reply, self.call))
    }
}

macro_rules! require {
    ($condition:expr, $($reason:tt)+) => {
        if !$condition {
            return Err(format!($($reason)+));
        }
    };
}
use require;
