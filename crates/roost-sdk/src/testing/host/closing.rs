//! A deadline waits for its object's unfinished work, as in a cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Host, Mail};
use crate::failed::NEVER;
use crate::runtime::{Address, Changes};
use crate::testing::kept::{Ringing, Work};
use crate::{Failure, Timestamp};
use roost_api::closing::{Delay, IS_CLOSING, STEPS_WAITED_FOR};

pub struct Closing {
    /// The numbers of the due timers whose turns would delete the object.
    timers: BTreeSet<u64>,
    due: Timestamp,
    /// Nothing has happened since its deadlines last ran.
    is_waiting: bool,
    /// How much longer it waits for steps, and since when it has.
    patience: Duration,
    stepping_since: Option<Timestamp>,
}

impl Closing {
    pub fn puts_off(&self, timer: Option<u64>) -> bool {
        self.is_waiting && timer.is_none_or(|it| self.timers.contains(&it))
    }
}

/// What a call to a closing object gets.
pub fn closing_failure() -> Failure {
    Failure::refused("unavailable", IS_CLOSING)
}

impl Host {
    pub(super) fn is_closing(&self, address: &Address) -> bool {
        self.objects.get(address).is_some_and(|it| it.closing.is_some())
    }

    /// Whether the deadline may erase the object now. It is that timer, or else the expiry.
    pub(super) fn may_erase(&mut self, address: &Address, timer: Option<Ringing>) -> bool {
        let now = self.now;
        let Some(object) = self.objects.get_mut(address) else { return true };
        let mut closing = object.closing.take().unwrap_or(Closing {
            timers: BTreeSet::new(),
            due: timer.map_or(now, |it| it.due),
            is_waiting: true,
            patience: STEPS_WAITED_FOR,
            stepping_since: None,
        });
        closing.timers.extend(timer.map(|it| it.number));
        if let Some(since) = closing.stepping_since.take() {
            closing.patience = closing.patience.saturating_sub(now.since(since));
        }
        let delay = object.delay.filter(|delay| {
            timer.is_some_and(|it| delay.holds_deadline(it.number, it.due))
                && !closing.patience.is_zero()
        });
        let has_step = object.timers.values().any(|(timer, number)| {
            delay.is_some_and(|it| it.has_step(*number))
                && !closing.timers.contains(number)
                && timer.at <= now + closing.patience
        });
        let is_owed = self.has_unfinished_work(address, closing.due);
        (closing.is_waiting, closing.stepping_since) = (true, (!is_owed).then_some(now));
        self.objects.get_mut(address).expect("it was just found").closing = Some(closing);
        !is_owed && !has_step
    }

    fn has_unfinished_work(&self, address: &Address, deadline: Timestamp) -> bool {
        let mut kept = self.kept.all.values().filter(|it| it.object == *address && it.due != NEVER);
        self.owed.iter().any(|(object, _)| object == address)
            || kept.any(|it| match it.work {
                Work::Timer { .. } | Work::Callback(..) => true,
                Work::Message { came, .. } => came < deadline,
                Work::Effect(..) => false,
            })
            || self.mail.iter().any(|mail| {
                matches!(mail, Mail::Message { message, came, .. } if message.to == *address && *came < deadline)
            })
    }

    /// The callback has come, from an effect or from the object that was asked.
    pub(super) fn settle(&mut self, address: &Address, debtor: Option<Address>) {
        let debt = (address.clone(), debtor);
        let place = self.owed.iter().position(|it| *it == debt).expect("a callback comes once");
        self.owed.swap_remove(place);
    }

    /// Whether the work is a message that must not see the data of its closing object.
    pub(super) fn is_held(&self, address: &Address, work: &Work) -> bool {
        let Work::Message { from, came, .. } = work else { return false };
        let closing = self.objects.get(address).and_then(|it| it.closing.as_ref());
        closing.is_some_and(|it| *came >= it.due)
            && from != address
            && !roost_api::hidden::is_class_of_schedules(&from.class)
            && !self.owed.contains(&(address.clone(), Some(from.clone())))
    }

    /// A turn is about to make these changes.
    pub(super) fn note_steps(&mut self, address: &Address, changes: &Changes, is_delayed: bool) {
        let Some(object) = self.objects.get_mut(address) else { return };
        let is_closing = object.closing.is_some();
        if (is_delayed || is_closing) && changes.timers.values().any(Option::is_some) {
            object.delay = Some(Delay::after(object.delay, is_closing, self.now, self.timers_set));
        }
    }

    /// Something has happened to the object. Its deadlines run again, unless they have gone.
    pub(super) fn review_closing(&mut self, address: &Address) {
        if let Some(object) = self.objects.get_mut(address) {
            let Some(closing) = &mut object.closing else { return };
            closing.timers.retain(|it| object.timers.values().any(|(_, number)| number == it));
            closing.is_waiting = false;
            let has_expired = object.span.is_some_and(|span| object.written + span <= self.now);
            if has_expired || !closing.timers.is_empty() {
                return;
            }
            object.closing = None;
        }
        self.kept.release_held(address, self.now);
    }
}
