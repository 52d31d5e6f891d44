//! Makes one attempt of an effect, and tells the core how it ended.
//!
//! The core limits how many run at once. If it hears nothing, it counts no attempt and starts the
//! effect again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_core::ids::ObjectKey;
use roost_core::io::{EffectRun, Input};
use roost_core::owner::EFFECT_TIMEOUT;
use roost_sdk::Failure;
use roost_sdk::runtime::Classes;
use tokio::time::timeout;
use tracing::{Instrument, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::blocks::Work;
use crate::crash::Witnessed;
use crate::releases::Running;
use crate::{Handle, admin};

struct EffectWork {
    object: ObjectKey,
    name: String,
    args: Bytes,
}

impl Work for EffectWork {
    fn handler(&self) -> [&str; 3] {
        ["effect(", &self.name, ")"]
    }

    fn tenant(&self) -> &str {
        self.object.tenant()
    }

    fn id(&self) -> &str {
        self.object.id()
    }

    fn digest_of_arguments(&self) -> u64 {
        xxh3_64(&self.args)
    }
}

pub fn run_effect(node: &Handle, effect: EffectRun) {
    let (shared, ticket) = (node.shared(), effect.ticket.clone());
    let id = (ticket.object.clone(), effect.key.clone());
    let (name, args) = (effect.name.clone(), effect.args.clone());
    let work = EffectWork { object: ticket.object.clone(), name, args };
    if let Some(block) = shared.blocks.find(&work) {
        // As after a panic, the effect is kept, uses up no attempt, and its callback hears nothing.
        return node.input(Input::EffectDone(ticket, Err(Failure::Panicked(block.to_string()))));
    }
    // While a run blocks, a second would take another thread. And if that one failed for good, the
    // first could act after the callback had heard so. So the first stands for the second, and
    // takes its ticket, since the core counts an error only from the latest run.
    if !shared.build.is_admitted()
        || shared.tenant.effects_running.lock().insert(id.clone(), ticket).is_some()
    {
        return;
    }
    let is_known = node.app_of(&work.object).has_effect(&effect.name);
    let name = if is_known { &effect.name } else { "" };
    let pool = shared.tenant.effects.pool(name, |name| format!("effect({name})"));
    let attempt = Witnessed::new(Arc::new(work), attempt(node.clone(), effect));
    let (run, node) = (pool.spawn(attempt), node.clone());
    shared.tenant.effects.runtime().spawn(async move {
        // After this long the core has given up on a run that has not begun.
        let ended = run.output(EFFECT_TIMEOUT).await;
        let ticket = node.shared().tenant.effects_running.lock().remove(&id);
        if let (Some(ticket), Ok(result)) = (ticket, ended) {
            node.input(Input::EffectDone(ticket, result));
        }
    });
}

async fn attempt(node: Handle, effect: EffectRun) -> Result<Bytes, Failure> {
    let EffectRun { name, key, args, is_awaited, trace, ticket } = effect;
    let app = node.app_of(&ticket.object);
    if let Some(release) = app.release() {
        // Before its time begins to run, so that the wait uses up no attempt.
        release.tenant.cpu.until_turn_of_effect().await;
    }
    app.check_effect(&app.gaps(), &name, &args)?;
    // As after a panic, the effect is then kept, and uses up no attempt.
    let secrets = (admin::secrets::of_tenant(&node, ticket.object.tenant()).await)
        .map_err(|problem| Failure::Panicked(format!("cannot read the secrets: {problem}")))?;
    let attempt = (secrets.clone().around(app.attempt_effect(&name, key, args, is_awaited)))
        .instrument(trace.map_or_else(Span::none, |trace| trace.span()));
    let source = || format!("{}/{} effect({name})", ticket.object.class(), ticket.object.id());
    let attempt = Running::oversee(app.release().map(|it| (it.clone(), source())), attempt);
    in_time(app.effect_timeout(&name), attempt).await.map_err(|it| secrets.hide_in_failure(it))
}

async fn in_time<T>(
    limit: Duration,
    attempt: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let late = |_| Err(Failure::effect_failed(format!("no result in {limit:?}")));
    timeout(limit, attempt).await.unwrap_or_else(late)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_begins_late_has_all_of_its_time() {
        let most = EFFECT_TIMEOUT * 9 / 10;
        let attempt = in_time(EFFECT_TIMEOUT, async {
            sleep(most).await;
            Ok(())
        });
        advance(most).await;
        assert_eq!(attempt.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn an_effect_that_hangs_uses_up_an_attempt() {
        assert_eq!(
            in_time::<()>(EFFECT_TIMEOUT, pending()).await.unwrap_err().refusal(),
            Some("effect_failed")
        );
    }
}
