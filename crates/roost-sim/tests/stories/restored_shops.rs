//! The ways in which a restored shop comes to sell again. Each takes an order down another path.

use roost_sim::{Backup, Seed, Sim, metros};

use crate::repeated_effects::{admit_and_hold_among, restore, resume_payments};
use crate::restart_in_turn;

#[derive(Clone, Copy, Debug)]
pub enum Way {
    /// The payment server lists its charges, and no operator acts.
    Listed,
    /// The order searches, but the list is empty, so that no audit hides what it leaves undone.
    EmptyList,
    /// The server cannot list, and the operator resumes the hall without refunding anything.
    Resumed,
    /// The server cannot list, and no operator acts, since such a hall holds no order.
    ByRelease0_3,
}

impl Way {
    pub fn all() -> impl Iterator<Item = Self> {
        let ways = [Self::Listed, Self::EmptyList, Self::Resumed, Self::ByRelease0_3];
        ways.into_iter().inspect(|way| println!("{way:?}"))
    }

    pub fn open_sale(self, seats: u64) -> Sim {
        let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
        admit_and_hold_among(&mut sim, seats);
        sim
    }

    pub fn restore(self, old: Sim, backup: &Backup) -> Sim {
        let mut sim = restore(old, backup);
        self.reopen(&mut sim);
        sim
    }

    pub fn reopen(self, sim: &mut Sim) {
        match self {
            Self::Listed => sim.let_charges_be_listed(true),
            Self::EmptyList => {
                sim.hide_charges();
                sim.let_charges_be_listed(true);
            }
            Self::Resumed => resume_payments(sim),
            Self::ByRelease0_3 => {
                sim.install_shop_restored_by_0_3();
                restart_in_turn(sim);
                sim.let_charges_be_listed(false);
            }
        }
    }
}
