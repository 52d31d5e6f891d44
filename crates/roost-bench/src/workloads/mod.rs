//! The workloads, each a plan for the one engine, and the pieces that they share.

mod aimed;
mod audience;
mod background;
mod buyers;
mod chaos;
mod crowd;
mod crush;
mod demand;
mod drift;
mod far_reads;
mod hot_object;
mod idle;
mod large_object;
mod limp;
mod on_sale;
mod register;
mod site_loss;
mod slow_machine;
mod stadium;
mod surge;
mod watchers;

use fastrand::Rng;
use roost_check::{Call, Class};

pub use self::aimed::Aimed;
pub use self::audience::Audience;
pub use self::background::{KeyExpiry, MassDelete, MassLapse};
pub use self::chaos::Chaos;
use self::crowd::{Crowd, WRITE_SHARE, continents, zipf};
pub use self::crush::Crush;
pub use self::demand::Demand;
pub use self::drift::Drift;
pub use self::far_reads::FarReads;
pub use self::hot_object::HotObject;
pub use self::idle::Idle;
pub use self::large_object::LargeObject;
pub use self::limp::Limp;
pub use self::on_sale::OnSale;
pub use self::register::Register;
pub use self::site_loss::SiteLoss;
pub use self::slow_machine::SlowMachine;
pub use self::stadium::Stadium;
pub use self::surge::Surge;
pub use self::watchers::Watchers;
use crate::analysis::{History, Study};
use crate::job::{Job, Object};
use crate::world::Site;

/// Reports one family of objects under the first name, and all others under the second.
struct ByFamily {
    family: char,
    names: [&'static str; 2],
}

impl Study for ByFamily {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        Some(self.names[usize::from(history.object().family != self.family)].to_owned())
    }
}

/// A register with a minted id, and the put that makes it.
fn register(family: char, number: u32, home: Site) -> (Object, Job) {
    let object = Object::new(Class::Register, family, number, home).minted();
    (object, Job::new(home, object, Call::Put { value: 0 }))
}

/// A put of `value`, which must be new to its register, or else a get.
fn put_or_get(value: u64, rng: &mut Rng) -> Call {
    if rng.f64() < WRITE_SHARE { Call::Put { value } } else { Call::Get }
}
