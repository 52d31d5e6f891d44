//! Makes one attempt of an effect, and tells the core how it ended.
//!
//! The core limits how many run at once. If it hears nothing, it counts no attempt and starts the
//! effect again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_core::ids::ObjectKey;
use roost_core::io::{EffectRun, Input};
use roost_core::owner::{EFFECT_TIMEOUT, RunNews};
use roost_sdk::runtime::Classes;
use roost_sdk::{Failure, Secrets};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::{Instrument, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::clock;
use crate::control::{Control, secrets};
use crate::exec::blocks::Work;
use crate::exec::crash::Witnessed;
use crate::exec::in_cluster::AppOf;
use crate::exec::releases::Running;
use crate::exec::tenant::LatestRun;

struct EffectWork {
    object: ObjectKey,
    name: String,
    args: Bytes,
    is_deployed: bool,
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

    fn is_deployed(&self) -> bool {
        self.is_deployed
    }

    fn digest_of_arguments(&self) -> u64 {
        xxh3_64(&self.args)
    }
}

/// An object, and the key of one of its effects.
type EffectId = (ObjectKey, String);

pub fn run_effect(node: &Control, effect: EffectRun) {
    let (exec, ticket) = (&node.exec, effect.ticket.clone());
    let id = (ticket.object.clone(), effect.key.clone());
    let (name, args) = (effect.name.clone(), effect.args.clone());
    let is_deployed = node.exec.app_of(&ticket.object).release().is_some();
    let work = Arc::new(EffectWork { object: ticket.object.clone(), name, args, is_deployed });
    // Its pool's threads may all hang, which may be why it was blocked.
    if let Err(blocked) = require_unblocked(node, &work) {
        return node.input(Input::EffectDone(ticket, Err(blocked)));
    }
    // While a run blocks, a second would take another thread. And if that one failed for good, the
    // first could act after the callback had heard so. So the first stands for the second, and
    // takes its ticket, since the core counts an error only from the latest run.
    let latest = LatestRun { ticket, next_run_at: effect.next_run_at };
    if !exec.build.is_admitted()
        // The core may have logged the run by an older map. It will try again.
        || exec.lags_behind_import()
        || exec.map().holds_effects(work.tenant())
        || exec.tenant.effects_running.lock().insert(id.clone(), latest).is_some()
    {
        return;
    }
    let is_known = node.exec.app_of(&work.object).has_effect(&effect.name);
    let name = if is_known { &effect.name } else { "" };
    let pool = exec
        .tenant
        .effects
        .pool(work.tenant(), name, is_deployed, |name| format!("effect({name})"));
    let (begins, has_begun) = oneshot::channel();
    let attempt = attempt(node.clone(), Arc::clone(&work), effect, begins);
    let (run, node) = (pool.spawn(Witnessed::new(work, attempt)), node.clone());
    exec.tenant.effects.runtime().spawn(async move {
        let while_running = async {
            has_begun.await.ok()?;
            hold_off_next_run(&node, &id).await
        };
        let ended = tokio::select! {
            // After this long the core has given up on a run that has had no thread.
            ended = run.output(EFFECT_TIMEOUT) => ended,
            Some(never) = while_running => match never {},
        };
        let latest = node.exec.tenant.effects_running.lock().remove(&id);
        if let (Some(latest), Ok(result)) = (latest, ended) {
            node.input(Input::EffectDone(latest.ticket, result));
        }
    });
}

fn latest_run(node: &Control, id: &EffectId) -> Option<LatestRun> {
    node.exec.tenant.effects_running.lock().get(id).cloned()
}

/// No timeout can end a handler that blocks, and its object may have gone to another node.
async fn hold_off_next_run(node: &Control, id: &EffectId) -> Option<Infallible> {
    let notice = RunNews::EXTENSION / 2;
    sleep((latest_run(node, id)?.next_run_at - clock::instant()).saturating_sub(notice)).await;
    loop {
        let LatestRun { ticket, next_run_at } = latest_run(node, id)?;
        if next_run_at <= clock::instant() + RunNews::EXTENSION {
            node.input(Input::EffectDone(ticket, Err(RunNews::StillRunning.into_failure())));
        }
        sleep(notice).await;
    }
}

/// As after a panic, a blocked effect is kept, uses up no attempt, and its callback hears nothing.
fn require_unblocked(node: &Control, work: &EffectWork) -> Result<(), Failure> {
    node.exec.blocks.find(work).map_or(Ok(()), |it| Err(Failure::Panicked(it.to_string())))
}

/// Waits for all that a run needs, and only then asks whether it is still wanted, and of which code.
async fn clear_to_begin<'a>(
    node: &'a Control,
    work: &EffectWork,
    key: &str,
) -> Result<(AppOf<'a>, Secrets), Failure> {
    if let Some(release) = node.exec.app_of(&work.object).release() {
        release.tenant.cpu.until_turn_of_effect().await;
    }
    // As after a panic, the effect is then kept, and uses up no attempt.
    let secrets = (secrets::of_tenant(node, work.object.tenant()).await)
        .map_err(|problem| Failure::Panicked(format!("cannot read the secrets: {problem}")))?;

    require_unblocked(node, work)?;
    let app = node.exec.app_of(&work.object);
    app.check_effect(&app.gaps(), &work.name, &work.args)?;
    let may_last_until = clock::instant() + app.effect_timeout(&work.name);
    match latest_run(node, &(work.object.clone(), key.into())) {
        Some(latest) if may_last_until <= latest.next_run_at => Ok((app, secrets)),
        _ => Err(RunNews::TooLate.into_failure()),
    }
}

async fn attempt(
    node: Control,
    work: Arc<EffectWork>,
    effect: EffectRun,
    begins: oneshot::Sender<()>,
) -> Result<Bytes, Failure> {
    let EffectRun { name, key, args, is_awaited, trace, ticket, .. } = effect;
    let (app, secrets) = clear_to_begin(&node, &work, &key).await?;
    _ = begins.send(());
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

    use tokio::time::advance;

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
