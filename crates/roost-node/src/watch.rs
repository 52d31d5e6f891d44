//! One watch in the core, and one encoding of each update, for all who watch the same thing.
//!
//! A watcher is shown the latest update whenever it is ready for one. So a slow watcher gets
//! merged updates, has no queue, and holds nobody up.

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

type Feed = watch::Sender<Option<Arc<Update>>>;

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
    updates: Option<watch::Receiver<Option<Arc<Update>>>>,
}

impl Watches {
    pub fn publish(&self, id: ClientId, answer: Answer) {
        if let Some((_, feed)) = self.0.lock().feeds.get(&id) {
            feed.send_replace(Some(Arc::new(Update::new(answer))));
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
            state.feeds.insert(id, (shared, Feed::new(None)));
            node.input(Input::Watch(id, watch));
            id
        });
        Self { node: node.clone(), id, updates: Some(state.feeds[&id].1.subscribe()) }
    }

    /// The latest update, once there is one with a version above `after`.
    pub async fn next(&mut self, after: Option<Version>) -> Arc<Update> {
        let updates = self.updates.as_mut().expect("not dropped");
        let is_new = |update: &Option<Arc<Update>>| update.as_ref().map(|it| it.version) > after;
        let latest = updates.wait_for(is_new).await.expect("a feed outlives its watchers");
        latest.clone().expect("it is above something")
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
