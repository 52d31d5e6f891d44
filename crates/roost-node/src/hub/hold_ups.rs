//! Times a thread's rounds by two clocks, to tell its own work from time that it was not given.

use std::time::Duration;

use roost_core::HoldUp;
use roost_core::placement::Stalls;
use roost_core::time::Instant;

use crate::clock;
use crate::hub::trace;

#[derive(Default)]
pub struct HoldUps {
    /// When the last round ended, and the processor time of its thread by then.
    last: Option<(Instant, Duration)>,
    stalls: Stalls,
}

impl HoldUps {
    /// Ends a round that began, or should have, at `due`. Clients' tasks on this thread hold the core
    /// up too, so all its work since the last round counts.
    pub fn end_round(&mut self, due: Instant) -> Option<HoldUp> {
        let (now, ran) = (clock::instant(), clock::thread_time());
        let (ended, had_run) = self.last.replace((now, ran))?;
        // Another thread may have taken over as the driver, with a clock of its own.
        let worked = ran.saturating_sub(had_run).min(now - ended);
        let held_up = (now - due.max(ended)).saturating_sub(worked);
        trace::on_round(worked, held_up);
        self.stalls.count_round(HoldUp { worked, stalled: held_up });
        HoldUp::of(worked, held_up)
    }

    /// The time that the thread was not given since the last call, however short each wait was.
    pub fn take_stalls(&mut self) -> Stalls {
        std::mem::take(&mut self.stalls)
    }
}
