//! Runs a tenant's async code, effects and edge handlers, away from the node's own threads. Each
//! effect and each route has a `pool` of threads, so code that blocks holds up no other handler.

mod own_task;
mod pool;
mod spawned;

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::owner::EffectTicket;
use tokio::runtime;

use self::pool::Pool;
pub use self::pool::Unfinished;
use self::spawned::start_runtime;
use crate::process::descriptors::Descriptors;

#[derive(Default)]
pub struct Tenant {
    pub effects: Handlers,
    pub routes: Handlers,
    /// By object and key, each with the ticket under which its result will be reported.
    /// By tenant, each as of that many changes.
    pub secrets: Mutex<HashMap<String, (u64, roost_sdk::Secrets)>>,
    pub effects_running: Mutex<HashMap<(ObjectKey, String), EffectTicket>>,
}

/// Those of one kind. Nothing is started before its first use, since many nodes never need it.
#[derive(Default)]
pub struct Handlers {
    runtime: OnceLock<runtime::Handle>,
    pools: Mutex<HashMap<String, Arc<Pool>>>,
}

impl Handlers {
    /// For the node's own tasks that time the handlers, and for handlers that could get no runtime.
    pub fn runtime(&self) -> &runtime::Handle {
        self.runtime.get_or_init(|| start_runtime(None).expect("a thread can start"))
    }

    /// `name` must be from the app's code, since a pool is kept for each. `block_name` turns it into
    /// the name that a block has.
    pub fn pool(&self, name: &str, block_name: fn(&str) -> String) -> Arc<Pool> {
        let mut pools = self.pools.lock();
        if !pools.contains_key(name) {
            let has_room = pools.len() < Descriptors::of_process().runtimes;
            let own = has_room.then(|| start_runtime(Some(&block_name(name))).ok()).flatten();
            let runtime = own.unwrap_or_else(|| self.runtime().clone());
            pools.insert(name.into(), Pool::new(name, runtime));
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
