//! Whether a machine's monotonic clock outlasts its node, and what the node leaves to go with it.

use roost_core::ids::NodeId;
use roost_core::storage::SyncMark;
use roost_core::time::ClockSetting;

use crate::dice::Dice;
use crate::{Seed, Sim};

/// One boot of a machine.
#[derive(Default)]
pub struct Boot {
    /// As the driver last saved it.
    pub setting: Option<ClockSetting>,
    /// The first that was saved, which an old copy of the data folder would hold.
    pub first_setting: Option<ClockSetting>,
    /// As the node's last sync left it.
    pub mark: Option<SyncMark>,
    /// A hypervisor has stopped its monotonic clock.
    pub was_paused: bool,
    /// Its node has had the time, and has not lost its data folder since.
    pub has_measured_time: bool,
}

impl Boot {
    pub fn save(&mut self, current: Option<ClockSetting>) {
        self.has_measured_time |= current.is_some();
        if ClockSetting::is_outdated(self.setting, current) {
            (self.setting, self.first_setting) = (current, self.first_setting.or(current));
        }
    }
}

/// Draws the kind of each stop. It has its own random numbers, so the seed's faults do not change.
pub struct Reboots {
    dice: Dice,
    chance: f64,
}

impl Sim {
    /// From now on any stop of a node may or may not reboot its machine.
    pub(crate) fn draw_reboots(&mut self) {
        let mut dice = Dice::new(Seed(self.seed.0.rotate_left(16)));
        self.reboots = Some(Reboots { chance: dice.pick(&[0.0, 0.5, 0.9, 1.0]), dice });
    }

    /// The node has stopped, in a way that `usually_reboots` its machine or not.
    pub(crate) fn may_reboot(&mut self, id: NodeId, usually_reboots: bool) {
        if self.reboots.as_mut().map_or(usually_reboots, |it| it.dice.chance(it.chance)) {
            self.machines[id.0 as usize].boot = None;
            self.tally.note("fault: reboot");
        }
    }
}
