//! Keeps the tenant's code from running where it has crashed a node, or where an operator says so.
//!
//! Every turn, effect and route asks `Blocks::find` before it runs. A change holds from the moment
//! that it is heard. It is then saved, and each link tells it ahead of its next message.

mod asker;
mod list;
mod reach;
mod work;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::Result;
use bytes::Bytes;
use roost_config::{NodeFolder, files};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::watch;

pub(crate) use self::asker::{digest_of_caller, digest_of_visitor};
pub use self::list::{Block, BlockList, Crash, Fault};
pub use self::work::Scope;
pub(crate) use self::work::{MethodCall, Work};

/// In the node's folder.
const FILE: &str = "blocks.json";

pub(crate) struct Blocks {
    build: String,
    state: watch::Sender<State>,
    /// Whether any is in force. While none is, this is all that a turn reads.
    has_any: AtomicBool,
    /// Rises with each change of the list. It is 0 while that is empty.
    revision: AtomicU64,
}

#[derive(Default)]
struct State {
    list: BlockList,
    in_force: Vec<Block>,
}

impl Blocks {
    pub fn none(build: &str) -> Self {
        let (state, has_any, revision) = Default::default();
        Self { build: build.to_owned(), state, has_any, revision }
    }

    /// Those that the node last saved. Its peers have them too, so a damaged file stops nothing.
    pub fn load(folder: &NodeFolder, build: &str) -> Self {
        let blocks = Self::none(build);
        let path = folder.path_of(FILE);
        if path.exists() {
            match files::read_text(&path).and_then(|text| Ok(serde_json::from_str(&text)?)) {
                Ok(list) => blocks.merge(list),
                Err(why) => tracing::warn!(%why, "{FILE} is unreadable, so peers' will replace it"),
            }
        }
        blocks
    }

    /// Waits for the disk.
    pub fn save(&self, folder: &NodeFolder) -> Result<()> {
        files::write(&folder.path_of(FILE), serde_json::to_vec(&self.list())?)
    }

    pub fn has_any(&self) -> bool {
        self.has_any.load(Ordering::Acquire)
    }

    /// The block that forbids the work, if any does.
    pub fn find(&self, work: &impl Work) -> Option<Block> {
        if !self.has_any() {
            return None;
        }
        let covers = Scope::covering(work);
        let forbids = |block: &&Block| {
            covers(&block.scope) && block.crash.as_ref().is_none_or(|it| it.concerns(work))
        };
        self.state.borrow().in_force.iter().find(forbids).cloned()
    }

    /// As [`Self::find`], for work that is given by its scope.
    pub fn find_around(&self, work: impl FnOnce() -> Scope) -> Option<Block> {
        let work = self.has_any().then(work)?;
        self.state.borrow().in_force.iter().find(|block| block.scope.contains(&work)).cloned()
    }

    /// Waits for a crash of this call, which names no caller, and puts it down to `asker`.
    pub async fn blame_when_crashed(&self, call: &Scope, asker: u64) {
        let is_it = |crash: &Crash| crash.build == self.build && crash.culprit == *call;
        let _ = self.state.subscribe().wait_for(|it| it.list.crashes().any(is_it)).await;
        if self.state.borrow().list.asker_of(call, &self.build).is_none() {
            let mut list = self.list();
            list.blame(call, asker);
            self.merge(list);
        }
    }

    /// Returns once work just like this has crashed a node of this build.
    pub async fn until_crashed(&self, work: &impl Work) {
        let covers = Scope::covering(work);
        let is_it = |crash: &Crash| {
            crash.build == self.build && covers(&crash.culprit) && crash.concerns(work)
        };
        let mut states = self.state.subscribe();
        let _ = states.wait_for(|it| !it.in_force.is_empty() && it.list.crashes().any(is_it)).await;
    }

    pub fn list(&self) -> BlockList {
        self.state.borrow().list.clone()
    }

    pub fn in_force(&self) -> Vec<Block> {
        self.state.borrow().in_force.clone()
    }

    pub fn merge(&self, other: BlockList) {
        self.state.send_if_modified(|state| {
            let before = state.list.clone();
            state.list.merge(other);
            if state.list == before {
                return false;
            }
            let old = std::mem::replace(&mut state.in_force, state.list.in_force(&self.build));
            let lacks = |all: &[Block], one: &Block| all.iter().all(|it| it.scope != one.scope);
            for block in state.in_force.iter().filter(|block| lacks(&old, block)) {
                tracing::warn!("{block}");
            }
            self.has_any.store(!state.in_force.is_empty(), Ordering::Release);
            self.revision.fetch_add(1, Ordering::Release);
            true
        });
    }

    pub fn changes(&self) -> watch::Receiver<impl Send + Sync + use<>> {
        self.state.subscribe()
    }

    pub fn revision(&self) -> u64 {
        self.revision.load(Ordering::Acquire)
    }

    /// The list as a link carries it: within news of the configuration that has no change. A release
    /// that knows nothing of blocks ignores that, so they need not wait for `roost finish-upgrade`.
    pub fn news(&self) -> Bytes {
        json!({"after": 0, "amendments": [], "lost": [], "blocks": self.list()}).to_string().into()
    }

    /// Takes in a peer's [`Self::news`]. Returns false if this is other news.
    pub fn hear(&self, news: &[u8]) -> bool {
        #[derive(Deserialize)]
        struct News {
            blocks: BlockList,
        }

        serde_json::from_slice(news).map(|News { blocks }| self.merge(blocks)).is_ok()
    }
}
