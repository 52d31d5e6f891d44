//! What all the watchers of one thing share: its latest answer, and up to which version that holds.
//!
//! Only another answer wakes them. A new version of the same one is there for those who look.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, LazyLock};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::ids::Version;
use roost_core::io::{ClientId, Watch};
use roost_core::proof::VersionProof;
use roost_core::request::Answer;
use roost_core::time::Instant;
use roost_core::watch::{WatchInput, settled_until};
use roost_sdk::Outcome;
use tokio::sync::Notify;

use super::differences::{Differences, step_between};
use super::fan_out::{Parked, Seat};
use super::memory::Latest;
use super::newcomers::Newcomers;
use super::{Source, Update, Watches};
use crate::clock;

/// An update that found no room is asked for again after one to two times this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(3);

pub struct Feed {
    pub watches: Arc<Watches>,
    pub id: ClientId,
    pub source: Source,
    pub watch: Arc<Watch>,
    /// Tells its task, if it has one, that the last watcher has gone.
    pub ended: Notify,
    /// Only a feed with a task has any.
    pub newcomers: LazyLock<Newcomers>,
    pub progress: Arc<Progress>,
    pub status: Mutex<Status>,
}

#[derive(Default)]
pub struct Status {
    /// `None` while `lacks_room`.
    pub latest: Option<Latest>,
    /// How many different answers there have been in a row.
    pub changes: u64,
    /// Kept from when a watcher first asks for them.
    pub differences: Option<Differences>,
    /// The latest answer holds up to this version, and up to its object's while `is_settled`.
    holds_at: Version,
    is_settled: bool,
    /// The end of its own proof, for while it is not settled. A new feed has none.
    current_until: Option<Instant>,
    /// As of the last [`Feed::check_proof`]. With `None` it is neither current nor stalled as yet.
    pub is_proved: Option<bool>,
    pub lacks_room: bool,
    /// How many stalls have begun.
    pub stalls: u64,
    /// When the last one ended.
    recovered_at: Option<Instant>,
    pub watchers: usize,
    pub parked: Parked,
}

/// The version of the node's copy of one object, and its proof. Renewing that visits no feed.
#[derive(Default)]
pub struct Progress {
    version: AtomicU64,
    /// Is locked after a feed's status.
    proof: Mutex<VersionProof>,
    /// The watchers that any later version may be news to. Is locked after a feed's status.
    eager: Mutex<Parked>,
}

impl Feed {
    pub fn new(
        watches: Arc<Watches>,
        id: ClientId,
        (source, watch): (Source, Arc<Watch>),
        progress: Arc<Progress>,
    ) -> Self {
        Self {
            watches,
            id,
            source,
            watch,
            ended: Notify::new(),
            newcomers: LazyLock::default(),
            progress,
            status: Mutex::default(),
        }
    }

    /// For a task's answers. They are of no state of the object, so their version is always 0.
    pub fn show(self: &Arc<Self>, result: Outcome<Bytes>) {
        self.publish(Answer { result, version: Version(0) });
    }

    pub fn publish(self: &Arc<Self>, answer: Answer) {
        let (update, memory) = (Update::new(answer), &self.watches.memory);
        let (old, keeps_steps) = {
            let status = self.status.lock();
            (status.latest.as_ref().map(|it| Arc::clone(&it.update)), status.differences.is_some())
        };
        // One thread at a time changes the answer, and watchers need not wait while it is compared.
        let is_same = old.as_ref().is_some_and(|old| old.says_the_same_as(&update));
        let step =
            old.filter(|_| keeps_steps && !is_same).and_then(|it| step_between(&it, &update));
        let status = &mut *self.status.lock();
        (status.holds_at, status.is_settled) = (update.version, false);
        if is_same {
            return self.progress.wake_eager(&self.watches);
        }
        self.change(status, |status| {
            status.changes += 1;
            if let Some(differences) = &mut status.differences {
                differences.record(step, &update);
            }
            status.latest = memory.replace(status.latest.take(), update);
            let lacked_room = std::mem::replace(&mut status.lacks_room, status.latest.is_none());
            if status.lacks_room && !lacked_room && self.source == Source::Core {
                self.watches.threads.spawn_on(0, Arc::clone(self).ask_until_room());
            }
        });
    }

    /// A watch settles at the version of its last update, or one that it has held at since.
    pub fn set_settled(&self, is_settled: bool) {
        let status = &mut *self.status.lock();
        (status.holds_at, status.is_settled) = (self.version(status), is_settled);
        self.check_proof(status);
    }

    pub fn prove_until(&self, end: Instant) {
        let status = &mut *self.status.lock();
        status.current_until = Some(end);
        self.check_proof(status);
    }

    pub fn proof_ends(&self, status: &Status) -> Option<Instant> {
        let of_copy = status.is_settled.then(|| settled_until(&self.progress.proof.lock()));
        of_copy.or(status.current_until)
    }

    /// Begins or ends a stall, as the clock has it now.
    pub fn check_proof(&self, status: &mut Status) {
        let ends = self.proof_ends(status).map(|it| it.min(self.watches.pulse.lasts_until()));
        let is_proved = ends.map(|end| clock::instant() < end);
        if status.is_proved != is_proved {
            self.change(status, |status| status.is_proved = is_proved);
        }
    }

    pub fn was_stalled_within(&self, span: Duration) -> bool {
        let status = &mut *self.status.lock();
        self.check_proof(status);
        status.is_stalled() || status.recovered_at.is_some_and(|it| clock::instant() < it + span)
    }

    /// Has the watchers look again afterwards.
    fn change(&self, status: &mut Status, change: impl FnOnce(&mut Status)) {
        let was_stalled = status.is_stalled();
        change(status);
        status.stalls += u64::from(status.is_stalled() && !was_stalled);
        if was_stalled && !status.is_stalled() {
            status.recovered_at = Some(clock::instant());
        }
        let bytes = status.latest.as_ref().map_or(0, |latest| latest.update.bytes());
        self.watches.fan_out.wake(&self.watches.threads, &mut status.parked, bytes);
    }

    /// The latest at which the latest answer is known to hold.
    pub fn version(&self, status: &Status) -> Version {
        let of_copy = status.is_settled.then(|| self.progress.version());
        status.holds_at.max(of_copy.unwrap_or_default())
    }

    /// The core sends each version once, so only a new watch brings one that was dropped.
    async fn ask_until_room(self: Arc<Self>) {
        loop {
            tokio::time::sleep(ASK_AGAIN_AFTER.mul_f64(1.0 + fastrand::f64())).await;
            let (state, status) = (self.watches.state.lock(), self.status.lock());
            if !state.feeds.contains_key(&self.id) || !status.lacks_room {
                return;
            }
            // A new watch would only begin the wait for an answer again.
            if status.is_proved != Some(false) {
                self.watches.mailbox.push(WatchInput::Unwatch(self.id));
                self.watches.mailbox.push(WatchInput::Watch(self.id, Watch::clone(&self.watch)));
            }
        }
    }
}

impl Status {
    pub fn is_stalled(&self) -> bool {
        self.is_proved == Some(false) || self.lacks_room
    }
}

impl Progress {
    pub fn version(&self) -> Version {
        Version(self.version.load(Acquire))
    }

    pub fn prove(&self, proof: VersionProof) {
        *self.proof.lock() = proof;
    }

    pub fn advance(&self, watches: &Watches, version: Version) {
        self.version.store(version.0, Release);
        self.wake_eager(watches);
    }

    /// Wakes the watcher once the version is another than `seen`, or any feed's has risen.
    pub fn park(&self, seat: &Seat, waker: &Waker, seen: Version) {
        self.eager.lock().insert(seat, waker);
        if self.version() != seen {
            waker.wake_by_ref();
        }
    }

    pub fn unpark(&self, seat: &Seat) {
        self.eager.lock().remove(seat);
    }

    fn wake_eager(&self, watches: &Watches) {
        watches.fan_out.wake(&watches.threads, &mut self.eager.lock(), 0);
    }
}
