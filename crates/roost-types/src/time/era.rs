//! Lets the stamps of attempts start again from the true time, while as numbers they only rise.
//!
//! A shard refuses stamps up to its horizon, which must never fall, or a write could run twice. So
//! a horizon that wrong clocks have put in the future is raised instead: to the start of the next
//! era. An era is the top bits of a stamp, and the rest is the time.

use serde::{Deserialize, Serialize};

use super::Timestamp;

/// Enough for the year 2500, which leaves a million eras.
const TIME_BITS: u32 = 44;
const LAST_TIME: u64 = (1 << TIME_BITS) - 1;
const LAST_ERA: u32 = (u64::MAX >> TIME_BITS) as u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(u32);

impl Era {
    /// A stamp's era, and its time.
    pub fn split(stamp: Timestamp) -> (Self, Timestamp) {
        (Self((stamp.0 >> TIME_BITS) as u32), Timestamp(stamp.0 & LAST_TIME))
    }

    pub fn stamp(self, time: Timestamp) -> Timestamp {
        Timestamp(u64::from(self.0.min(LAST_ERA)) << TIME_BITS | time.0.min(LAST_TIME))
    }

    pub fn next(self) -> Option<Self> {
        (self.0 < LAST_ERA).then(|| Self(self.0 + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stamp_of_an_era_is_above_all_of_the_one_before() {
        let (first, time) = (Era::default(), Timestamp(1_800_000_000_000));
        let second = first.next().unwrap();
        assert_eq!(first.stamp(time), time, "stamps from before there were eras are of the first");
        assert!(second.stamp(Timestamp(0)) > first.stamp(Timestamp(u64::MAX)));
        assert_eq!(Era::split(second.stamp(time)), (second, time));
        assert_eq!(Era::split(Timestamp(u64::MAX)).0.next(), None);
    }
}
