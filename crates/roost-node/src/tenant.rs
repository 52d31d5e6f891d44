//! Runs a tenant's async code, effects and edge handlers, on a thread of its own. Code that blocks
//! there delays only other such code, never a lease or a call of an object.

use std::sync::OnceLock;

use roost_core::io::{EffectRun, Input};
use roost_core::owner::EFFECT_TIMEOUT;
use roost_sdk::Failure;
use tokio::runtime;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tracing::{Instrument, Span};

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
                .expect("a thread can start")
        })
    }
}

/// Makes one attempt, and tells the core how it ended.
pub fn run_effect(node: &Handle, effect: EffectRun) {
    if !node.shared().build.is_admitted() {
        return; // The core hears nothing, so it counts no attempt and starts the effect again.
    }
    let EffectRun { ticket, name, key, args, trace } = effect;
    let runtime = node.shared().tenant.runtime().clone();
    let node = node.clone();
    runtime.spawn(async move {
        let attempt = node
            .app()
            .run_effect(&name, key, args)
            .instrument(trace.map_or_else(Span::none, |trace| trace.span()));
        if let Some(result) = in_time(&node.shared().tenant.effects, attempt).await {
            node.input(Input::EffectDone(ticket, result));
        }
    });
}

/// `None` if the time ran out and some of it had gone on waiting for a place. That is no failure of
/// the effect, which may not even have begun, so the core hears nothing and starts it again.
async fn in_time<T>(
    places: &Semaphore,
    attempt: impl Future<Output = Result<T, Failure>>,
) -> Option<Result<T, Failure>> {
    let Ok(_place) = places.try_acquire() else {
        let queued = async {
            let _place = places.acquire().await;
            attempt.await
        };
        return timeout(EFFECT_TIMEOUT, queued).await.ok();
    };
    let late = |_| Err(Failure::effect_failed(format!("no result in {EFFECT_TIMEOUT:?}")));
    Some(timeout(EFFECT_TIMEOUT, attempt).await.unwrap_or_else(late))
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_gets_no_place_in_time_uses_up_no_attempt() {
        let places = Semaphore::new(1);
        let hang = || in_time::<()>(&places, pending());
        let (first, second) = tokio::join!(hang(), hang());
        assert_eq!(first.unwrap().unwrap_err().refusal(), Some("effect_failed"));
        assert_eq!(second, None);
    }
}
