//! Runs a tenant's async code, effects and edge handlers, away from the node's own threads. Each
//! effect and each route has a `pool` of threads, so code that blocks holds up no other handler.

mod own_task;
mod pool;

use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use tokio::runtime;

use self::pool::Pool;
pub use self::pool::Unfinished;
use crate::side_thread;

#[derive(Default)]
pub struct Tenant {
    pub effects: Handlers,
    pub routes: Handlers,
    /// By object and key.
    pub effects_running: Mutex<HashSet<(ObjectKey, String)>>,
}

/// Those of one kind. Nothing is started before its first use, since many nodes never need it.
#[derive(Default)]
pub struct Handlers {
    runtime: OnceLock<runtime::Handle>,
    pools: Mutex<HashMap<String, Arc<Pool>>>,
}

impl Handlers {
    /// For the handlers' sockets and timers, and the tasks that they spawn.
    pub fn runtime(&self) -> &runtime::Handle {
        self.runtime.get_or_init(|| {
            let mut builder = runtime::Builder::new_current_thread();
            side_thread::start("tenant", builder.enable_all().max_blocking_threads(16))
                .expect("a thread can start")
        })
    }

    /// `name` must be from the app's code, since a pool is kept for each.
    pub fn pool(&self, name: &str) -> Arc<Pool> {
        let mut pools = self.pools.lock();
        if !pools.contains_key(name) {
            pools.insert(name.into(), Pool::new(name, self.runtime().clone()));
        }
        Arc::clone(&pools[name])
    }
}

impl Tenant {
    /// Each effect and route that has run, and how many of its threads are stuck.
    pub fn stuck_threads(&self) -> Vec<(String, usize)> {
        let mut stuck = Vec::new();
        for handlers in [&self.effects, &self.routes] {
            let pools = handlers.pools.lock();
            stuck.extend(pools.iter().map(|(name, pool)| (name.clone(), pool.stuck_threads())));
        }
        stuck
    }
}
