//! Runs a tenant's async code, effects and edge handlers, on a thread of its own. Code that blocks
//! there delays only other such code, never a lease or a call of an object.

use std::sync::OnceLock;

use roost_core::io::{EffectRun, Input};
use roost_core::owner::EFFECT_TIMEOUT;
use roost_sdk::Failure;
use tokio::runtime;
use tokio::time::{Instant, timeout};
use tracing::{Instrument, Span};

use crate::{Handle, side_thread};

#[derive(Default)]
pub struct Tenant {
    /// Started on first use, since many nodes never need it.
    runtime: OnceLock<runtime::Handle>,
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

/// Makes one attempt, and tells the core how it ended. The core limits how many run at once. If it
/// hears nothing, it counts no attempt and starts the effect again.
pub fn run_effect(node: &Handle, effect: EffectRun) {
    if !node.shared().build.is_admitted() {
        return;
    }
    let EffectRun { ticket, name, key, args, is_awaited, trace } = effect;
    let runtime = node.shared().tenant.runtime().clone();
    let (node, ordered) = (node.clone(), Instant::now());
    runtime.spawn(async move {
        if let Err(lack) = node.app().check_effect(&node.gaps(), &name, &args) {
            return node.input(Input::EffectDone(ticket, Err(lack)));
        }
        let attempt = node
            .app()
            .attempt_effect(&name, key, args, is_awaited)
            .instrument(trace.map_or_else(Span::none, |trace| trace.span()));
        if let Some(result) = in_time(ordered, attempt).await {
            if let Ok(output) = &result {
                node.record_returns_in(output).await;
            }
            node.input(Input::EffectDone(ticket, result));
        }
    });
}

/// `None` if other code has blocked the thread for so long that the core has given up on this run.
async fn in_time<T>(
    ordered: Instant,
    attempt: impl Future<Output = Result<T, Failure>>,
) -> Option<Result<T, Failure>> {
    if ordered.elapsed() >= EFFECT_TIMEOUT {
        return None;
    }
    let late = |_| Err(Failure::effect_failed(format!("no result in {EFFECT_TIMEOUT:?}")));
    Some(timeout(EFFECT_TIMEOUT, attempt).await.unwrap_or_else(late))
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_begins_late_has_all_of_its_time() {
        let (ordered, most) = (Instant::now(), EFFECT_TIMEOUT * 9 / 10);
        advance(most).await;
        let attempt = async {
            sleep(most).await;
            Ok(())
        };
        assert_eq!(in_time(ordered, attempt).await, Some(Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_hangs_uses_up_an_attempt_and_one_that_never_began_does_not() {
        let ordered = Instant::now();
        let first = in_time::<()>(ordered, pending()).await;
        assert_eq!(first.unwrap().unwrap_err().refusal(), Some("effect_failed"));
        assert_eq!(in_time::<()>(ordered, async { panic!("it began") }).await, None);
    }
}
