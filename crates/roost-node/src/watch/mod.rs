//! One watch in the core, and one encoding of each update, for all who watch the same thing.
//!
//! A watcher is shown the latest update whenever it is ready for one. So a slow watcher gets
//! merged updates, has no queue, and holds nobody up. While a watch is stalled its latest update
//! may be old, and is shown to nobody.
//!
//! The driver's work for an update does not grow with its watchers: `fan_out` wakes them. What
//! updates may take of the node's memory is in `memory`.

mod fan_out;
mod guard;
mod memory;
mod update;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::Version;
use roost_core::io::{ClientId, Input, Watch};
use roost_core::request::Answer;

use self::fan_out::{FanOut, Parked, Seat};
use self::memory::{Latest, UpdateMemory};
pub use self::update::Update;
use crate::client::threads::ClientThreads;
use crate::inbox::{Event, Inbox};
use crate::side_thread;

/// Keeps the ids of watches apart from those of requests.
const WATCH_IDS: u64 = 1 << 63;
/// An update that found no room is asked for again after one to two times this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(3);

pub enum News {
    Update(Arc<Update>),
    /// This node cannot prove the last answer current, or has no room for a new one. It goes on trying.
    Stalled,
    /// The stall is over, and the watcher has missed nothing.
    Current,
}

pub struct Watches {
    inbox: Arc<Inbox>,
    workers: Arc<ClientThreads>,
    state: Mutex<State>,
    fan_out: FanOut,
    memory: UpdateMemory,
    /// How many the driver has ended.
    rounds: AtomicU64,
}

/// Is locked before any feed's status, if both are.
#[derive(Default)]
struct State {
    ids: HashMap<Arc<Watch>, ClientId>,
    /// Each with the number of its watchers, which is never zero.
    feeds: HashMap<ClientId, (Arc<Feed>, usize)>,
    /// The sum of those numbers.
    watchers: usize,
    started: u64,
    /// The thread of `guard` is running.
    is_guarded: bool,
}

struct Feed {
    watches: Arc<Watches>,
    id: ClientId,
    watch: Arc<Watch>,
    status: Mutex<Status>,
}

#[derive(Default)]
struct Status {
    /// `None` while `lacks_room`.
    latest: Option<Latest>,
    is_unproved: bool,
    lacks_room: bool,
    lacks_driver: bool,
    /// How many stalls have begun.
    stalls: u64,
    parked: Parked,
}

pub struct Watcher {
    feed: Arc<Feed>,
    seat: Seat,
    /// The version and digest of the last update that it was given.
    shown: Option<(Version, u64)>,
    stalls_told: u64,
    /// The last news was of a stall.
    is_stalled: bool,
}

impl Watches {
    pub fn new(inbox: Arc<Inbox>, workers: Arc<ClientThreads>) -> Self {
        let (state, fan_out, memory, rounds) = Default::default();
        Self { inbox, workers, state, fan_out, memory, rounds }
    }

    /// Called by the driver once it has passed on all that the core had to say.
    pub fn on_round(&self) {
        self.rounds.fetch_add(1, Relaxed);
    }

    pub fn publish(&self, id: ClientId, answer: Answer) {
        let Some(feed) = self.feed(id) else { return };
        let update = Update::new(answer);
        feed.change(|status| {
            status.latest = self.memory.replace(status.latest.take(), update);
            let lacked_room = std::mem::replace(&mut status.lacks_room, status.latest.is_none());
            if status.lacks_room && !lacked_room {
                self.workers.spawn_on(0, Arc::clone(&feed).ask_until_room());
            }
        });
    }

    pub fn set_stalled(&self, id: ClientId, is_stalled: bool) {
        self.feed(id).inspect(|feed| feed.change(|status| status.is_unproved = is_stalled));
    }

    /// How many things are watched, and by how many watchers.
    pub fn count(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.feeds.len(), state.watchers)
    }

    fn tell_core(&self, input: Input) {
        self.inbox.push(Event::Input(input));
    }

    fn feed(&self, id: ClientId) -> Option<Arc<Feed>> {
        self.state.lock().feeds.get(&id).map(|(feed, _)| Arc::clone(feed))
    }
}

impl Feed {
    /// Has the watchers look again afterwards.
    fn change(&self, change: impl FnOnce(&mut Status)) {
        let status = &mut *self.status.lock();
        let was_stalled = status.is_stalled();
        change(status);
        status.stalls += u64::from(status.is_stalled() && !was_stalled);
        let bytes = status.latest.as_ref().map_or(0, |latest| latest.update.bytes());
        self.watches.fan_out.wake(&self.watches.workers, &mut status.parked, bytes);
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
            if !status.is_unproved {
                self.watches.tell_core(Input::Unwatch(self.id));
                self.watches.tell_core(Input::Watch(self.id, Watch::clone(&self.watch)));
            }
        }
    }
}

impl Status {
    fn is_stalled(&self) -> bool {
        self.is_unproved || self.lacks_room || self.lacks_driver
    }
}

impl Watcher {
    /// `connection` is the number of its client's.
    pub fn new(watches: &Arc<Watches>, connection: u64, watch: Watch) -> Self {
        let state = &mut *watches.state.lock();
        if !state.is_guarded {
            let watches = Arc::downgrade(watches);
            state.is_guarded = side_thread::spawn("watches", move || guard::run(&watches)).is_ok();
        }
        state.started += 1;
        let id = state.ids.get(&watch).copied().unwrap_or_else(|| {
            let (id, shared) = (ClientId(WATCH_IDS | state.started), Arc::new(watch.clone()));
            state.ids.insert(Arc::clone(&shared), id);
            let feed =
                Feed { watches: Arc::clone(watches), id, watch: shared, status: Mutex::default() };
            state.feeds.insert(id, (Arc::new(feed), 0));
            watches.tell_core(Input::Watch(id, watch));
            id
        });
        let (feed, watchers) = state.feeds.get_mut(&id).expect("each id has a feed");
        *watchers += 1;
        state.watchers += 1;
        let feed = Arc::clone(feed);
        Self {
            feed,
            seat: Seat::new(connection, state.started),
            shown: None,
            stalls_told: 0,
            is_stalled: false,
        }
    }

    /// The latest update, once there is one with a version above `after` or another build's answer
    /// for the last one given. Or word that a stall has begun or ended.
    pub fn next(&mut self, after: Option<Version>) -> impl Future<Output = News> {
        poll_fn(move |cx| {
            let news = ready!(self.poll_next(cx, after));
            self.is_stalled = matches!(news, News::Stalled);
            Poll::Ready(news)
        })
    }

    /// For an update that was not passed on.
    pub fn forget_update(&mut self) {
        self.shown = None;
    }

    /// For a watcher that has given up waiting for its first answer.
    pub fn assume_stalled(&mut self) {
        self.is_stalled = true;
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn lacks_room(&self) -> bool {
        self.feed.status.lock().lacks_room
    }

    fn poll_next(&mut self, cx: &Context<'_>, after: Option<Version>) -> Poll<News> {
        let status = &mut *self.feed.status.lock();
        let is_news = |update: &Update| {
            let differs = |(version, digest)| update.version == version && update.digest != digest;
            Some(update.version) > after || self.shown.is_some_and(differs)
        };
        match &status.latest {
            _ if status.is_stalled() && status.stalls > self.stalls_told => {
                self.stalls_told = status.stalls;
                Poll::Ready(News::Stalled)
            }
            Some(Latest { update, .. }) if !status.is_stalled() && is_news(update) => {
                self.shown = Some((update.version, update.digest));
                Poll::Ready(News::Update(Arc::clone(update)))
            }
            Some(_) if self.is_stalled && !status.is_stalled() => Poll::Ready(News::Current),
            _ => {
                status.parked.insert(&self.seat, cx.waker());
                Poll::Pending
            }
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let Feed { watches, id, watch, status } = &*self.feed;
        status.lock().parked.remove(&self.seat);
        let state = &mut *watches.state.lock();
        let (_, watchers) = state.feeds.get_mut(id).expect("a feed outlives its watchers");
        *watchers -= 1;
        state.watchers -= 1;
        if *watchers == 0 {
            state.ids.remove(watch);
            state.feeds.remove(id);
            watches.memory.release(status.lock().latest.take());
            watches.tell_core(Input::Unwatch(*id));
        }
    }
}
