//! Which users may hold seats. A hall never guesses: until it knows whether a queue guards it, and
//! has all whom that has admitted, a user's hold waits.

use std::time::Duration;

use roost_sdk::{Class, Turn};

use super::queue::Queue;
use super::{Result, SeatMap, SeatRefusal};

/// In case the queue has been deleted while it was sending its buyers.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl SeatMap {
    /// Postpones the call, and says so, if the hall has yet to hear from its queue.
    pub(super) fn waits_for_queue(&mut self, turn: &mut Turn<Self>) -> bool {
        if self.knows_queue.get() || self.hall.get().is_none() {
            return false;
        }
        if self.queue_asked_at.get().is_none_or(|at| at + ASK_AGAIN_AFTER <= turn.now()) {
            self.queue_asked_at.set(&Some(turn.now()));
            let then = Self::CALL.on_queue_asked(self.serial.get());
            turn.ask(turn.id(), Queue::CALL.serve_hall(), then);
        }
        turn.postpone();
        true
    }

    pub(super) fn require_admission(&self, buyer: &String) -> Result<()> {
        let is_listed = || self.admitted.get(buyer) == Some(self.roll.get());
        (!self.is_guarded.get() || is_listed()).then_some(()).ok_or(SeatRefusal::NotAdmitted)
    }

    /// Only rows of the present roll count, so this empties the list.
    pub(super) fn begin_list(&mut self, roll: u64) {
        self.roll.set(&roll);
        self.admissions.set(&0);
        self.knows_queue.set(&false);
    }
}
