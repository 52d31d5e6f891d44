//! Ends holds on time, however many end together.
//!
//! A due timer runs before any call, so the hall's callers wait for whatever it does. Removing a
//! hold takes three writes, and counting it only a read. So when many end at once, the timer only
//! counts them and marks how far it came. They are free from then on, and a second timer, which
//! lets calls pass, removes their rows.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::time::Duration;

use roost_sdk::{Caller, Class, Timestamp, Turn};

use super::claim::Claim;
use super::{Hall, SeatMap};

/// Each keeps a turn to a millisecond at most.
const COUNTED_PER_TURN: usize = 1024;
const REMOVED_PER_TURN: usize = 32;

/// Well above the length of a turn, or the timer would be due again before any call could pass.
const SWEEP_EVERY: Duration = Duration::from_millis(3);
/// Setting the timer again puts it off, so that must be rare.
const SWEEP_DOUBTED_AFTER: Duration = Duration::from_secs(1);

/// When a hold ends, and its seat.
pub type Lapse = (Timestamp, u64);

impl Hall {
    pub(super) fn has_lapsed(&self, hold: Lapse) -> bool {
        Some(hold) <= self.lapsed_through
    }

    pub(super) fn wake_by(&mut self, turn: &mut Turn<SeatMap>, deadline: Timestamp) {
        if self.next_lapse.is_none_or(|next| deadline < next) {
            self.next_lapse = Some(deadline);
            turn.set_timer("lapse", deadline, SeatMap::CALL.lapse());
        }
    }

    /// A hall that was restored without its timers would wait for them for ever, and no hold would
    /// lapse again. A due timer runs before any call, so one that a call finds overdue is missing.
    pub(super) fn replace_missing_timer(&self, turn: &mut Turn<SeatMap>) {
        let is_call = matches!(turn.caller(), Caller::Server(_) | Caller::User(_));
        if let Some(overdue) = self.next_lapse.filter(|&next| is_call && next < turn.now()) {
            turn.set_timer("lapse", overdue, SeatMap::CALL.lapse());
        }
    }

    /// A seat's stored claim, unless that only waits to be removed.
    pub(super) fn in_force<'a>(&self, seat: u64, claim: Option<&'a Claim>) -> Option<&'a Claim> {
        claim.filter(|claim| !claim.until().is_some_and(|until| self.has_lapsed((until, seat))))
    }
}

impl SeatMap {
    pub(super) fn end_due_holds(&mut self, turn: &mut Turn<Self>, hall: &mut Hall) {
        let due: Vec<_> = self.holds_until(hall, turn.now()).take(COUNTED_PER_TURN).collect();
        hall.held -= due.len() as u64;
        if hall.lapsed_through.is_some() || due.len() > REMOVED_PER_TURN {
            // If the last lapse was long ago, the timer may have been lost in a restore.
            if hall.lapsed_through.is_none_or(|(last, _)| last + SWEEP_DOUBTED_AFTER < turn.now()) {
                turn.set_timer("sweep", turn.now() + SWEEP_EVERY, Self::CALL.sweep());
            }
            hall.lapsed_through = due.last().copied().or(hall.lapsed_through);
        } else {
            self.remove_holds(&due);
        }
        hall.next_lapse = None;
        if let Some((until, _)) = self.holds_until(hall, Timestamp(u64::MAX)).next() {
            hall.wake_by(turn, until);
        }
    }

    pub(super) fn remove_lapsed_holds(&mut self, turn: &mut Turn<Self>, hall: &mut Hall) {
        let Some(last) = hall.lapsed_through else { return };
        let lapsed = self.lapses.range(..=last).take(REMOVED_PER_TURN);
        let lapsed: Vec<_> = lapsed.map(|(hold, ())| hold).collect();
        self.remove_holds(&lapsed);
        if lapsed.len() == REMOVED_PER_TURN {
            turn.set_timer("sweep", turn.now() + SWEEP_EVERY, Self::CALL.sweep());
        } else {
            hall.lapsed_through = None;
        }
    }

    /// Which of `seats` are held. It reads those seats or all the holds, whichever are fewer.
    pub(super) fn held_among(&self, hall: &Hall, seats: Range<u64>) -> BTreeSet<u64> {
        if hall.held < seats.end - seats.start {
            let held = self.holds_until(hall, Timestamp(u64::MAX)).map(|(_, seat)| seat);
            return held.filter(|seat| seats.contains(seat)).collect();
        }
        let holds =
            self.seats.range(seats).filter_map(|(seat, claim)| Some((claim.until()?, seat)));
        holds.filter(|&hold| !hall.has_lapsed(hold)).map(|(_, seat)| seat).collect()
    }

    /// Those that `hall` counts as held, soonest first.
    fn holds_until(&self, hall: &Hall, end: Timestamp) -> impl Iterator<Item = Lapse> + use<'_> {
        let start = hall.lapsed_through.map_or(Unbounded, Excluded);
        self.lapses.range((start, Included((end, u64::MAX)))).map(|(hold, ())| hold)
    }

    fn remove_holds(&mut self, holds: &[Lapse]) {
        for hold @ (_, seat) in holds {
            self.lapses.remove(hold);
            self.set_claim(*seat, None);
        }
    }
}
