//! A machine's monotonic clock runs on while its node is down. So a process that starts without a
//! reboot has kept the time, just as if it had been frozen meanwhile.

use serde::{Deserialize, Serialize};

use super::{ClusterClock, instant_ms};
use crate::time::Timestamp;
use crate::time::clock_quorum::Range;
use crate::time::clock_report::signed;

/// A start loses no more than this. Ordinary drift takes minutes to add up to it.
const PRECISION_MS: u64 = 5;

/// What turns one boot's monotonic clock into the cluster's time. It means nothing after a reboot,
/// or on another machine, so the driver keeps it apart from the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSetting {
    /// The time is the monotonic clock plus this.
    pub offset_ms: i64,
    setbacks: u32,
    leapt_to: Option<Timestamp>,
}

impl ClockSetting {
    /// Whether a driver that has saved `saved` should save `current` in its place.
    pub fn is_outdated(saved: Option<Self>, current: Option<Self>) -> bool {
        let Some((saved, current)) = saved.zip(current) else { return saved != current };
        saved.offset_ms.abs_diff(current.offset_ms) > PRECISION_MS
            || (saved.setbacks, saved.leapt_to) != (current.setbacks, current.leapt_to)
    }
}

impl ClusterClock {
    /// For the next process on this machine. `None` unless the node keeps the time.
    pub fn setting(&self) -> Option<ClockSetting> {
        let Self { offset_ms, setbacks, leapt_to, .. } = *self;
        self.keeps_time().then_some(ClockSetting { offset_ms, setbacks, leapt_to })
    }

    /// Takes up the setting of an earlier process under the same boot, before any peer is heard.
    pub fn carry_on(&mut self, setting: ClockSetting) {
        let time = instant_ms(self.machine.instant).saturating_add(setting.offset_ms);
        let note = self.own_note().filter(|note| note.setbacks == setting.setbacks);
        let logged = note.map_or(0, |note| signed(note.time));
        let has_missed_a_jump =
            setting.setbacks < self.setbacks || Range::at(time).is_far_behind(logged);
        if has_missed_a_jump || self.shards.is_empty() {
            return;
        }
        self.set(time.max(logged));
        (self.setbacks, self.leapt_to, self.start) = (setting.setbacks, setting.leapt_to, None);
    }
}
