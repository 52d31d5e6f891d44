//! How many calls may join an object's next turn, so that few are taken or run in vain.

use std::time::Duration;

/// No call joins a turn that has lasted this long. Other objects' calls may have come meanwhile.
pub const GROUP_TIME: Duration = Duration::from_micros(150);

/// With so many, a turn's own costs are a few hundredths of its calls'.
const MAX_LATER_CALLS: usize = 31;

#[derive(Default)]
pub struct GroupSize(u8);

impl GroupSize {
    pub fn later_calls(&self) -> usize {
        self.0.into()
    }

    pub fn on_first_call(&mut self, took: Duration) {
        self.0 = if took < GROUP_TIME { self.0.max(1) } else { 0 };
    }

    /// Of the later calls that were `taken`, so many were `served`.
    pub fn on_group(&mut self, served: usize, taken: usize) {
        let next = if served < taken { served } else { self.later_calls().max(2 * served) };
        self.0 = next.min(MAX_LATER_CALLS) as u8;
    }
}
