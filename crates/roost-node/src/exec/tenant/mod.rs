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
use roost_process::descriptors::Descriptors;
use tokio::runtime;

pub use self::known_secrets::KnownSecrets;
use self::pool::{Pool, Terms};
pub use self::pool::{Run, Unfinished};
use self::spawned::{Home, start_runtime};

/// A busy route has a thread for each core. So that those keep no call waiting, each but the first gets
/// a third of the share that one of the node's own threads has.
const NICENESS_OF_ROUTES: i32 = 5;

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
    terms: Terms,
    runtime: OnceLock<runtime::Handle>,
    compiled_in: Mutex<HashMap<String, Namesakes>>,
    deployed: Mutex<HashMap<String, Namesakes>>,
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
    pub fn pool(
        &self,
        tenant: &str,
        name: &str,
        is_deployed: bool,
        block_name: fn(&str) -> String,
    ) -> Arc<Pool> {
        let mut by_name = if is_deployed { &self.deployed } else { &self.compiled_in }.lock();
        if let Some(pool) = by_name.get(name).and_then(|it| it.pools.get(tenant)) {
            return Arc::clone(pool);
        }
        // Sandboxed code can neither block nor crash a runtime, so it loses little by sharing one.
        let runtimes = Descriptors::of_process().runtimes;
        let for_deployed = runtimes / 8;
        let has_room =
            by_name.len() < if is_deployed { for_deployed } else { runtimes - for_deployed };
        let Namesakes { home, pools } = by_name.entry(name.into()).or_insert_with(|| {
            let blamed = (!is_deployed).then(|| block_name(name));
            let own = has_room.then(|| start_runtime(blamed.as_deref()).ok()).flatten();
            let home = own.unwrap_or_else(|| Home::shared(self.runtime().clone()));
            Namesakes { home, pools: HashMap::default() }
        });
        let terms = Terms { is_sandboxed: is_deployed, ..self.terms };
        Arc::clone(pools.entry(tenant.into()).or_insert(Pool::new(name, home.clone(), terms)))
    }
}

impl Tenant {
    pub fn new(cores: usize) -> Self {
        let handlers = |niceness| Handlers {
            terms: Terms { cores, niceness, ..Terms::default() },
            ..Handlers::default()
        };
        let (secrets, effects_running) = Default::default();
        let (effects, routes) = (handlers(0), handlers(NICENESS_OF_ROUTES));
        Self { effects, routes, secrets, effects_running }
    }

    /// Each name of an effect or a route that has run, and how many of its threads are stuck.
    pub fn stuck_threads(&self) -> HashMap<String, usize> {
        let mut stuck = HashMap::default();
        for Handlers { compiled_in, deployed, .. } in [&self.effects, &self.routes] {
            for by_name in [compiled_in, deployed] {
                for (name, Namesakes { pools, .. }) in &*by_name.lock() {
                    let count: usize = pools.values().map(|pool| pool.stuck_threads()).sum();
                    *stuck.entry(name.clone()).or_default() += count;
                }
            }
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
        let pool = |tenant| routes.pool(tenant, "POST /login", false, str::to_owned);
        let block = |barrier: Arc<Barrier>| pool("acme").spawn(async move { barrier.wait() });
        let _blocked = Vec::from_iter((0..MAX_THREADS).map(|_| block(Arc::clone(&barrier))));
        assert_eq!(pool("bolt").spawn(async {}).output(Duration::from_mins(1)).await, Ok(()));
        barrier.wait();
    }

    #[tokio::test]
    async fn deployed_handlers_neither_use_up_nor_share_the_runtimes_of_compiled_in_ones() {
        let routes = Handlers::default();
        let runtime_of = async |name: &str, is_deployed| {
            let pool = routes.pool(
                if is_deployed { "bolt" } else { "acme" },
                name,
                is_deployed,
                str::to_owned,
            );
            let run = pool.spawn(async { runtime::Handle::current().id() });
            run.output(Duration::from_mins(1)).await.unwrap()
        };
        for nth in 0..100 {
            routes.pool("bolt", &format!("GET /{nth}"), true, str::to_owned);
        }
        assert_ne!(runtime_of("POST /pay", false).await, routes.runtime().id());
        assert_ne!(runtime_of("GET /0", false).await, runtime_of("GET /0", true).await);
    }

    #[tokio::test]
    #[should_panic(expected = "KNOWN BUG")]
    async fn known_bug_a_spawned_task_that_blocks_holds_up_no_other_run_of_its_handler() {
        let pool = Handlers::default().pool("acme", "POST /login", false, str::to_owned);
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
