//! Makes one attempt of an effect, and tells the core how it ended.
//!
//! The core limits how many run at once. If it hears nothing, it counts no attempt and starts the
//! effect again.

use bytes::Bytes;
use roost_core::io::{EffectRun, Input};
use roost_core::owner::EFFECT_TIMEOUT;
use roost_sdk::Failure;
use tokio::time::timeout;
use tracing::{Instrument, Span};

use crate::Handle;

pub fn run_effect(node: &Handle, effect: EffectRun) {
    let (shared, ticket) = (node.shared(), effect.ticket.clone());
    let id = (ticket.object.clone(), effect.key.clone());
    // While a run blocks, a second would take another thread. And if that one failed for good, the
    // first could act after the callback had heard so.
    if !shared.build.is_admitted() || !shared.tenant.effects_running.lock().insert(id.clone()) {
        return;
    }
    let is_known = node.app().has_effect(&effect.name);
    let pool = shared.tenant.effects.pool(if is_known { &effect.name } else { "" });
    let (run, node) = (pool.spawn(attempt(node.clone(), effect)), node.clone());
    shared.tenant.effects.runtime().spawn(async move {
        // After this long the core has given up on a run that has not begun.
        let ended = run.output(EFFECT_TIMEOUT).await;
        node.shared().tenant.effects_running.lock().remove(&id);
        if let Ok(result) = ended {
            node.input(Input::EffectDone(ticket, result));
        }
    });
}

async fn attempt(node: Handle, effect: EffectRun) -> Result<Bytes, Failure> {
    let EffectRun { name, key, args, is_awaited, trace, .. } = effect;
    node.app().check_effect(&node.gaps(), &name, &args)?;
    let attempt = node
        .app()
        .attempt_effect(&name, key, args, is_awaited)
        .instrument(trace.map_or_else(Span::none, |trace| trace.span()));
    let output = in_time(attempt).await?;
    node.record_returns_in(&output).await;
    Ok(output)
}

async fn in_time<T>(attempt: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let late = |_| Err(Failure::effect_failed(format!("no result in {EFFECT_TIMEOUT:?}")));
    timeout(EFFECT_TIMEOUT, attempt).await.unwrap_or_else(late)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_begins_late_has_all_of_its_time() {
        let most = EFFECT_TIMEOUT * 9 / 10;
        let attempt = in_time(async {
            sleep(most).await;
            Ok(())
        });
        advance(most).await;
        assert_eq!(attempt.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_hangs_uses_up_an_attempt() {
        assert_eq!(in_time::<()>(pending()).await.unwrap_err().refusal(), Some("effect_failed"));
    }
}
