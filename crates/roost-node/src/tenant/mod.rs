//! Runs a tenant's async code, effects and edge handlers, away from the node's own threads. Each
//! effect and each route of each tenant has a `pool` of threads, so code that blocks holds up no other handler.

mod known_secrets;
mod own_task;
mod pool;
mod spawned;

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::owner::EffectTicket;
use roost_core::time::Instant;
use tokio::runtime;

pub use self::known_secrets::KnownSecrets;
use self::pool::Pool;
pub use self::pool::Unfinished;
use self::spawned::{Home, start_runtime};
use crate::process::descriptors::Descriptors;

#[derive(Default)]
pub struct Tenant {
    pub effects: Handlers,
    pub routes: Handlers,
    pub secrets: KnownSecrets,
    /// By object and key.
    pub effects_running: Mutex<HashMap<(ObjectKey, String), LatestRun>>,
}

/// The last run of an effect that the core has asked for. The one that is under way stands for it.
#[derive(Clone)]
pub struct LatestRun {
    pub ticket: EffectTicket,
    pub next_run_at: Instant,
}

/// Those of one kind. Nothing is started before its first use, since many nodes never need it.
#[derive(Default)]
pub struct Handlers {
    runtime: OnceLock<runtime::Handle>,
    by_name: Mutex<HashMap<String, Namesakes>>,
}

/// All tenants' handlers of one name.
struct Namesakes {
    home: Home,
    /// By tenant.
    pools: HashMap<String, Arc<Pool>>,
}

impl Handlers {
    /// For the node's own tasks that time the handlers, and for handlers that could get no runtime.
    pub fn runtime(&self) -> &runtime::Handle {
        self.runtime.get_or_init(|| start_runtime(None).expect("a thread can start").runtime)
    }

    /// `name` must be from the app's code, since a pool is kept for each. `block_name` turns it into
    /// the name that a block has.
    pub fn pool(&self, tenant: &str, name: &str, block_name: fn(&str) -> String) -> Arc<Pool> {
        let mut by_name = self.by_name.lock();
        if let Some(pool) = by_name.get(name).and_then(|it| it.pools.get(tenant)) {
            return Arc::clone(pool);
        }
        let has_room = by_name.len() < Descriptors::of_process().runtimes;
        let Namesakes { home, pools } = by_name.entry(name.into()).or_insert_with(|| {
            let own = has_room.then(|| start_runtime(Some(&block_name(name))).ok()).flatten();
            let home = own.unwrap_or_else(|| Home::shared(self.runtime().clone()));
            Namesakes { home, pools: HashMap::default() }
        });
        Arc::clone(pools.entry(tenant.into()).or_insert(Pool::new(name, home.clone())))
    }
}

impl Tenant {
    /// Each name of an effect or a route that has run, and how many of its threads are stuck.
    pub fn stuck_threads(&self) -> Vec<(String, usize)> {
        let count = |it: &Namesakes| it.pools.values().map(|pool| pool.stuck_threads()).sum();
        let mut stuck = Vec::new();
        for handlers in [&self.effects, &self.routes] {
            stuck
                .extend(handlers.by_name.lock().iter().map(|(name, it)| (name.clone(), count(it))));
        }
        stuck
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::time::Duration;

    use super::pool::MAX_THREADS;
    use super::*;

    #[tokio::test]
    async fn a_tenant_whose_threads_all_block_holds_up_no_namesake_of_another() {
        let (routes, barrier) = (Handlers::default(), Arc::new(Barrier::new(MAX_THREADS + 1)));
        let pool = |tenant| routes.pool(tenant, "POST /login", str::to_owned);
        let block = |barrier: Arc<Barrier>| pool("acme").spawn(async move { barrier.wait() });
        let _blocked = Vec::from_iter((0..MAX_THREADS).map(|_| block(Arc::clone(&barrier))));
        assert_eq!(pool("bolt").spawn(async {}).output(Duration::from_mins(1)).await, Ok(()));
        barrier.wait();
    }

    #[tokio::test]
    #[should_panic(expected = "KNOWN BUG")]
    async fn known_bug_a_spawned_task_that_blocks_holds_up_no_other_run_of_its_handler() {
        let pool = Handlers::default().pool("acme", "POST /login", str::to_owned);
        let (begins, has_begun) = tokio::sync::oneshot::channel();
        let (_until_the_end, blocked) = std::sync::mpsc::channel::<()>();
        let _first = pool.spawn(async {
            drop(tokio::spawn(async move { (begins.send(()), blocked.recv()) }));
        });
        has_begun.await.unwrap();
        let second = pool.spawn(async { tokio::time::sleep(Duration::from_millis(50)).await });
        let ended =
            tokio::time::timeout(Duration::from_secs(2), second.output(Duration::from_mins(1)));
        ended.await.expect("KNOWN BUG: its timers are on the thread that is blocked").unwrap();
    }
}
