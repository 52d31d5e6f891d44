//! Gives the timers of a put-back numbers that the live object has not used, in the order that they had.
//!
//! That order decides which of two timers of one time rings first, and which are a deadline's steps.

use roost_api::closing::Delay;
use serde::{Deserialize, Serialize};

use super::floor::MAX_RESTORED_VERSION;
use crate::rows::Header;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Renumbering {
    /// The least and the greatest of the backup's numbers.
    first: u64,
    last: u64,
    /// What `first` becomes, once the put-back has committed.
    new_first: u64,
}

impl Renumbering {
    pub fn with(earlier: Option<Self>, serial: u64) -> Option<Self> {
        let (first, last) = earlier.map_or((serial, serial), |it| (it.first, it.last));
        Some(Self { first: first.min(serial), last: last.max(serial), new_first: 0 })
    }

    /// Sets the new numbers aside. `None` if there are not so many, as with an edited file.
    pub fn reserve(self, header: &mut Header) -> Option<Self> {
        let new_first = header.next_serial();
        let new_last = new_first.checked_add(self.last.checked_sub(self.first)?)?;
        header.serial = Some(new_last).filter(|&it| it <= MAX_RESTORED_VERSION.0)?;
        Some(Self { new_first, ..self })
    }

    /// `None` for a timer that an owner of release 0.5.0 has staged.
    pub fn of_timer(self, serial: u64) -> Option<u64> {
        (self.first..=self.last).contains(&serial).then(|| self.new_first + (serial - self.first))
    }

    pub fn of_delay(self, delay: Delay) -> Delay {
        delay.renumbered(|it| self.of_timer(it.min(self.last)).unwrap_or(self.new_first - 1))
    }
}
