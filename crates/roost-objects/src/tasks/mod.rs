//! The work that an object does without being called: timers, messages and effects.
//!
//! Each piece is a task in the object's durable `queue`, and takes effect once. One that fails is
//! kept, and tried again (`failed`). No deadline erases an object that has some left (`closing`).

mod addressing;
mod asks;
mod backlog;
mod blocked;
mod cancelled;
mod closing;
mod doubtful;
mod effect_limits;
mod effect_queue;
mod effects;
mod failed;
mod failed_index;
mod failed_orders;
mod held_mail;
mod lost_visits;
mod mail;
mod newer_schema;
mod next;
mod old_asks;
mod old_timers;
mod passing;
mod queue;
mod refused_sends;
mod reminders;
mod resting;
mod run_news;
mod schedules;
mod search;
mod spinning;
mod steps;
mod swamped;
mod unfinished;

use parking_lot::Mutex;
use roost_raft::Leader;
use roost_storage::{Patch, Space, SpaceView};
use roost_types::ids::LogIndex;
use roost_types::time::Instant;

use self::addressing::Addressing;
pub use self::addressing::MailRoom;
pub use self::asks::{ask_in, asked_row, receiver_of_ask};
use self::cancelled::TimerSweeps;
pub use self::cancelled::is_cancelled_timer;
use self::closing::ClosingReviews;
pub use self::doubtful::doubtful_row;
use self::effect_queue::EffectQueue;
pub use self::effect_queue::{
    EFFECT_BACKLOG, EFFECT_TIMEOUT, EFFECTS_AT_ONCE, EffectLane, EffectLoad, EffectPlaces,
    FirstWait,
};
pub use self::effects::EffectRecord;
pub use self::failed::{failed_timer_in, is_blocked_work, is_failed_work_row};
use self::failed_index::FailedIndex;
pub use self::failed_index::{FailedCounts, objects_with_failed_work};
pub use self::failed_orders::{FailedPage, FailedReport};
use self::held_mail::MailReview;
pub use self::mail::unsent_prefix;
use self::newer_schema::WorkListings;
pub use self::old_asks::OldAskSearch;
pub use self::old_timers::OldTimerSearch;
pub use self::queue::{DueTask, Task, call_of_timer, decode_task};
pub use self::refused_sends::MAX_REFUSED_SENDS;
pub use self::resting::MAX_UNFINISHED_OUTPUTS;
use self::resting::TimerRests;
pub use self::run_news::RunNews;
use self::swamped::Swamped;
use crate::channel::Channels;
use crate::gates::OutputGate;
use crate::object::{Alarms, Object, save};
use crate::rows::FAILING_OBJECTS;
use crate::txn::Txn;

/// What a leader keeps in memory of its objects' tasks.
pub struct TaskState {
    pub waiting_effects: EffectQueue,
    failed: FailedIndex,
    pub addressing: Addressing,
    held_mail: MailReview,
    pub swamped: Swamped,
    rests: TimerRests,
    closings: ClosingReviews,
    sweeps: TimerSweeps,
    listings: WorkListings,
}

impl TaskState {
    pub fn load(log: &Leader<'_>, now: Instant) -> Self {
        Self {
            waiting_effects: EffectQueue::default(),
            failed: FailedIndex::load(log),
            addressing: Addressing::new(log.term(), now),
            held_mail: MailReview::due(now),
            swamped: Swamped::default(),
            rests: TimerRests::default(),
            closings: ClosingReviews::default(),
            sweeps: TimerSweeps::default(),
            listings: WorkListings::default(),
        }
    }

    /// Tries all failed work again, as a new leader does.
    pub fn review_all_failed(&mut self) {
        self.failed.wake_all();
    }

    pub fn failed_work(&self) -> FailedCounts {
        self.failed.total()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let reviews = [
            self.held_mail.wake_at(),
            self.failed.wake_at(),
            self.addressing.search_at(),
            self.rests.wake_at(),
            self.closings.wake_at(),
            self.listings.wake_at(),
        ];
        reviews.into_iter().flatten().min()
    }

    pub fn validate(&self, view: impl Fn(&Space) -> SpaceView) {
        self.addressing.validate();
        self.failed.validate(&view(&FAILING_OBJECTS));
    }
}

/// A shard's tasks, with all that they may touch.
pub struct Tasks<'a, 't> {
    pub state: &'a mut TaskState,
    pub txn: &'a mut Txn<'t>,
    pub alarms: &'a mut Alarms,
    pub channels: &'a mut Channels,
    pub output: &'a mut OutputGate,
    pub places: &'a Mutex<EffectPlaces>,
}

impl Tasks<'_, '_> {
    fn save(&mut self, object: &mut Object, patch: Patch) -> LogIndex {
        self.list_work_for_newer_build(object);
        save(self.txn, self.alarms, object, patch)
    }
}
