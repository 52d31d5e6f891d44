//! A run in progress: its clock, its live counts and the sample log of its samples.

mod clock;
mod live;
mod sample_log;
mod stage;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

pub use self::clock::{Clock, Timer, Window};
pub use self::live::{Live, Troubles};
pub use self::sample_log::{Part, Recorder, SampleLog};
pub use self::stage::{Event, Script, Stage};
use crate::world::{Site, World};

const SESSIONS_PER_GENERATOR: u32 = 1 << 20;

/// What the threads of one generator share.
pub struct Run {
    /// Begins every id, so that runs on one cluster do not meet.
    pub name: String,
    pub world: World,
    pub clock: Clock,
    /// For each site that this generator speaks for, its rank among those.
    pub share: Vec<Option<usize>>,
    pub live: Live,
    next_session: AtomicU32,
}

impl Run {
    pub fn new(world: World, name: String, clock: Clock, generator: u32, sites: &[Site]) -> Self {
        let rank = |site| sites.iter().position(|own| *own == site);
        Self {
            name,
            clock,
            share: world.map.sites().map(rank).collect(),
            world,
            live: Live::default(),
            next_session: AtomicU32::new(generator * SESSIONS_PER_GENERATOR),
        }
    }

    pub fn new_session(&self) -> u32 {
        self.next_session.fetch_add(1, Relaxed)
    }
}
