//! Runs a tenant's async code, effects and edge handlers, on a thread of its own. Code that blocks
//! there delays only its like, never a lease or a call of an object.

use std::sync::OnceLock;

use roost_core::io::{EffectRun, Input};
use roost_core::owner::EFFECT_TIMEOUT;
use tokio::runtime;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::{Handle, side_thread};

const EFFECTS_AT_ONCE: usize = 1024;

pub struct Tenant {
    /// Started on first use, since many nodes never need it.
    runtime: OnceLock<runtime::Handle>,
    effects: Semaphore,
}

impl Default for Tenant {
    fn default() -> Self {
        Self { runtime: OnceLock::new(), effects: Semaphore::new(EFFECTS_AT_ONCE) }
    }
}

impl Tenant {
    pub fn runtime(&self) -> &runtime::Handle {
        self.runtime.get_or_init(|| {
            let mut builder = runtime::Builder::new_current_thread();
            side_thread::start("tenant", builder.enable_all().max_blocking_threads(16))
        })
    }
}

/// Makes one attempt, and tells the core how it ended.
pub fn run_effect(node: &Handle, effect: EffectRun) {
    let EffectRun { ticket, name, key, args } = effect;
    let runtime = node.shared().tenant.runtime().clone();
    let node = node.clone();
    runtime.spawn(async move {
        let attempt = async {
            let _place = node.shared().tenant.effects.acquire().await;
            node.app().run_effect(&name, key, args).await
        };
        let result = timeout(EFFECT_TIMEOUT, attempt).await;
        let result = result.unwrap_or_else(|_| Err(format!("no result in {EFFECT_TIMEOUT:?}")));
        node.input(Input::EffectDone(ticket, result));
    });
}
