//! One watch in the core, and one encoding of each update, for all who watch the same thing.
//!
//! A watcher is shown the latest update whenever it is ready for one. So a slow watcher gets
//! merged updates, has no queue, and holds nobody up. While a watch is stalled its latest update
//! may be old, and is shown to nobody.
//!
//! A feed is current only until its proof ends, and each watcher compares that with the clock before
//! it says anything. So a late thread or a full queue stalls a watch without any word of it coming.
//!
//! The core's watches are stepped by [threads of their own](crate::front::watch::thread), whose work for an
//! update does not grow with its watchers: `fan_out` wakes them, and `beats` spaces a crowd's updates.
//! What updates may take of the node's memory is in `memory`.
//!
//! The feeds of topics and of visitors are filled by a task each: see `listening` and `attending`.

mod attending;
mod beats;
mod differences;
mod fan_out;
mod feed;
mod gateway;
mod listening;
mod memory;
mod newcomers;
mod pulse;
pub mod thread;
mod update;
mod watcher;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_config::MAX_CLIENT_THREADS;
use roost_core::ids::ObjectKey;
use roost_core::io::{ClientId, Watch};
use roost_core::watch::{WatchInput, WatchOutput};
use roost_sdk::runtime::DeployNumber;
use roost_sdk::shape::Gaps;

use self::beats::Beats;
pub use self::beats::REPORT_EVERY;
use self::fan_out::FanOut;
use self::feed::{Feed, Progress};
pub use self::gateway::Gateway;
use self::memory::UpdateMemory;
pub use self::pulse::PULSE_EVERY;
use self::pulse::Pulse;
pub use self::update::Update;
pub use self::watcher::{Look, News, Watcher};
use crate::exec::watch_mailbox::Mailbox;
use crate::hub::client_threads::ClientThreads;
use crate::hub::inbox::{Event, Inbox};

/// What fills a feed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    Core,
    /// With the deploy that gave its listeners their right. They hear nothing that earlier code said.
    Topic(DeployNumber),
    /// With a digest of the claims that it joins with, since its method may go by those.
    Visit(u64),
}

pub struct Watches {
    pub topics: listening::Topics,
    leases: Arc<attending::Leases>,
    mailbox: Arc<Mailbox>,
    /// Locked by the threads that step them, and by no handler.
    pub core: Mutex<roost_core::watch::Watches>,
    /// Held while the core's outputs are acted on. It is taken before the core is let go.
    acting: Mutex<()>,
    helpers: thread::Helpers,
    /// Under which the settled watches have run.
    pub gaps: Mutex<Arc<Gaps>>,
    /// How often the core has run a method.
    pub runs: AtomicU64,
    inbox: Arc<Inbox>,
    threads: Arc<ClientThreads>,
    state: Mutex<State>,
    fan_out: FanOut,
    /// By thread.
    beats: [Arc<Beats>; MAX_CLIENT_THREADS],
    memory: UpdateMemory,
    pub pulse: Pulse,
}

/// Is locked before any feed's status, if both are.
#[derive(Default)]
struct State {
    ids: HashMap<(Source, Arc<Watch>), ClientId>,
    /// Each with the number of its watchers, which is never zero.
    feeds: HashMap<ClientId, (Arc<Feed>, usize)>,
    /// Each with the number of its feeds, which is never zero.
    objects: HashMap<ObjectKey, (Arc<Progress>, usize)>,
    watchers: usize,
    started: u64,
}

impl Watches {
    pub fn new(inbox: Arc<Inbox>, mailbox: Arc<Mailbox>, threads: Arc<ClientThreads>) -> Self {
        let (core, gaps, runs, state, fan_out, beats, memory, pulse) = Default::default();
        let (topics, leases, acting, helpers) = Default::default();
        Self {
            topics,
            leases,
            mailbox,
            core,
            acting,
            helpers,
            gaps,
            runs,
            inbox,
            threads,
            state,
            fan_out,
            beats,
            memory,
            pulse,
        }
    }

    pub fn act_on(&self, output: WatchOutput) {
        let feed = |id| self.state.lock().feeds.get(&id).map(|(feed, _)| Arc::clone(feed));
        let progress = |object| self.state.lock().objects.get(object).map(|it| Arc::clone(&it.0));
        match output {
            WatchOutput::Update(id, answer) => _ = feed(id).map(|feed| feed.publish(answer)),
            WatchOutput::Settled(id, is) => _ = feed(id).map(|feed| feed.set_settled(is)),
            WatchOutput::CurrentUntil(id, end) => _ = feed(id).map(|feed| feed.prove_until(end)),
            WatchOutput::Advanced(ref object, version) => {
                progress(object).inspect(|progress| progress.advance(self, version));
            }
            WatchOutput::Proved(ref object, proof) => {
                _ = progress(object).map(|it| it.prove(proof))
            }
            WatchOutput::ToNode(input) => self.inbox.push(Event::Input(*input)),
        }
    }

    /// How many things are watched, and by how many watchers.
    pub fn count(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.feeds.len(), state.watchers)
    }

    /// Also gives a number that no other watcher has. `fill` is called if the feed is new.
    fn join(
        self: &Arc<Self>,
        source: Source,
        watch: Watch,
        fill: impl FnOnce(Arc<Feed>),
    ) -> (Arc<Feed>, u64) {
        let state = &mut *self.state.lock();
        state.started += 1;
        let id = *state.ids.entry((source, Arc::new(watch))).or_insert_with_key(|(_, watch)| {
            let id = ClientId(state.started);
            let (progress, feeds) = state.objects.entry(watch.object.clone()).or_default();
            *feeds += 1;
            let subject = (source, Arc::clone(watch));
            let feed = Arc::new(Feed::new(Arc::clone(self), id, subject, Arc::clone(progress)));
            state.feeds.insert(id, (Arc::clone(&feed), 0));
            fill(feed);
            id
        });
        let (feed, watchers) = state.feeds.get_mut(&id).expect("each id has a feed");
        *watchers += 1;
        state.watchers += 1;
        (Arc::clone(feed), state.started)
    }

    fn leave(&self, feed: &Feed) {
        let state = &mut *self.state.lock();
        let (_, watchers) = state.feeds.get_mut(&feed.id).expect("a feed outlives its watchers");
        *watchers -= 1;
        state.watchers -= 1;
        if *watchers > 0 {
            return;
        }
        state.ids.remove(&(feed.source, Arc::clone(&feed.watch)));
        state.feeds.remove(&feed.id);
        let (_, feeds) = state.objects.get_mut(&feed.watch.object).expect("it has a feed");
        *feeds -= 1;
        if *feeds == 0 {
            state.objects.remove(&feed.watch.object);
        }
        self.memory.release(feed.status.lock().latest.take());
        match feed.source {
            Source::Core => self.mailbox.push(WatchInput::Unwatch(feed.id)),
            Source::Topic(_) | Source::Visit(_) => feed.ended.notify_one(),
        }
    }
}
