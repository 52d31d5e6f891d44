//! One watch in the core, and one encoding of each update, for all who watch the same thing.
//!
//! A watcher is shown the latest update whenever it is ready for one. So a slow watcher gets
//! merged updates, has no queue, and holds nobody up. While a watch is stalled its latest update
//! may be old, and is shown to nobody.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::Version;
use roost_core::io::{ClientId, Input, Watch};
use roost_core::request::Answer;
use tokio::sync::watch;

use crate::Handle;
use crate::http::Update;

/// Keeps the ids of watches apart from those of requests.
const WATCH_IDS: u64 = 1 << 63;

type Feed = watch::Sender<Status>;

#[derive(Default)]
struct Status {
    latest: Option<Arc<Update>>,
    is_stalled: bool,
    /// How many stalls have begun.
    stalls: u64,
}

pub enum News {
    Update(Arc<Update>),
    /// This node cannot reach the object, and goes on trying.
    Stalled,
}

#[derive(Default)]
pub struct Watches(Mutex<State>);

#[derive(Default)]
struct State {
    ids: HashMap<Arc<Watch>, ClientId>,
    feeds: HashMap<ClientId, (Arc<Watch>, Feed)>,
    started: u64,
}

pub struct Watcher {
    node: Handle,
    id: ClientId,
    /// `None` only while it is dropped.
    updates: Option<watch::Receiver<Status>>,
    stalls_told: u64,
}

impl Watches {
    pub fn publish(&self, id: ClientId, answer: Answer) {
        if let Some((_, feed)) = self.0.lock().feeds.get(&id) {
            let update = Arc::new(Update::new(answer));
            feed.send_modify(|status| status.latest = Some(update));
        }
    }

    pub fn set_stalled(&self, id: ClientId, is_stalled: bool) {
        if let Some((_, feed)) = self.0.lock().feeds.get(&id) {
            feed.send_modify(|status| {
                status.is_stalled = is_stalled;
                status.stalls += u64::from(is_stalled);
            });
        }
    }

    /// How many things are watched, and by how many watchers.
    pub fn count(&self) -> (usize, usize) {
        let feeds = &self.0.lock().feeds;
        (feeds.len(), feeds.values().map(|(_, feed)| feed.receiver_count()).sum())
    }
}

impl Watcher {
    pub fn new(node: &Handle, watch: Watch) -> Self {
        let state = &mut *node.shared().watches.0.lock();
        let id = state.ids.get(&watch).copied().unwrap_or_else(|| {
            state.started += 1;
            let (id, shared) = (ClientId(WATCH_IDS | state.started), Arc::new(watch.clone()));
            state.ids.insert(Arc::clone(&shared), id);
            state.feeds.insert(id, (shared, Feed::default()));
            node.input(Input::Watch(id, watch));
            id
        });
        Self {
            node: node.clone(),
            id,
            updates: Some(state.feeds[&id].1.subscribe()),
            stalls_told: 0,
        }
    }

    /// The latest update, once there is one with a version above `after`, or word of a new stall.
    pub async fn next(&mut self, after: Option<Version>) -> News {
        let updates = self.updates.as_mut().expect("not dropped");
        let is_news = |status: &Status| match status.is_stalled {
            true => status.stalls > self.stalls_told,
            false => status.latest.as_ref().map(|it| it.version) > after,
        };
        let status = updates.wait_for(is_news).await.expect("a feed outlives its watchers");
        if status.is_stalled {
            self.stalls_told = status.stalls;
            return News::Stalled;
        }
        News::Update(status.latest.clone().expect("it is above something"))
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let state = &mut *self.node.shared().watches.0.lock();
        self.updates = None;
        let (watch, feed) = &state.feeds[&self.id];
        if feed.is_closed() {
            state.ids.remove(watch);
            state.feeds.remove(&self.id);
            self.node.input(Input::Unwatch(self.id));
        }
    }
}
