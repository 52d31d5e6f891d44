//! The one place where a method's handler begins. A turn may have waited long for a thread or for its
//! tenant's quota, so what could have stopped it meanwhile is checked here.

use roost_core::turn::{FinishedTurn, Handler, HandlerResult, OpenTurn};
use roost_sdk::runtime::{Completion, Failure};
use roost_sdk::{Caller, Secrets};

use crate::exec::blocks::MethodCall;
use crate::exec::in_cluster::InCluster;
use crate::exec::{Exec, crash};

pub enum HandlerEnd {
    Ran(HandlerResult),
    Blocked(String),
    /// A deploy has changed its tenant's app since the turn was prepared.
    Outdated,
}

impl HandlerEnd {
    pub fn end(self, turn: OpenTurn) -> FinishedTurn {
        match self {
            Self::Ran(result) => turn.finish(result),
            Self::Blocked(why) => turn.block(why),
            Self::Outdated => turn.give_back(),
        }
    }
}

pub fn run_after_wait(node: &Exec, handler: &Handler) -> HandlerEnd {
    let served = || node.releases.deploy_of(handler.object().tenant());
    match handler.release() {
        Some(release) if release.deploy < served() => HandlerEnd::Outdated,
        _ => run_handler(node, handler),
    }
}

pub fn run_handler(node: &Exec, handler: &Handler) -> HandlerEnd {
    let work = MethodCall(handler.object(), handler.call(), handler.caller());
    if node.blocks.has_any() {
        let inner = || {
            let hook = roost_sdk::presence::hook_of(work.1, handler.rows())?;
            reason_to_block(node, &MethodCall(work.0, &hook, work.2))
        };
        if let Some(why) = reason_to_block(node, &work).or_else(inner) {
            return HandlerEnd::Blocked(why);
        }
    }
    let method = || handler.run(&InCluster(node));
    HandlerEnd::Ran(run_method(node, &work, handler.is_awaited(), method).into())
}

/// If it crashes, `work` is blamed. Its tenant's secrets are hidden in its lines and in its panic.
/// Any other failure is left whole if it is awaited, since it is then the app's own answer. But work
/// whose arguments cannot be read is kept, whoever awaits it.
#[inline]
fn run_method(
    node: &Exec,
    work: &MethodCall<'_>,
    is_awaited: bool,
    method: impl FnOnce() -> Result<Completion, Failure>,
) -> Result<Completion, Failure> {
    let hidden = node.tenant.secrets.to_hide(&node.folder().glance(), work.0.tenant());
    let Some(hidden) = hidden else {
        return crash::during(work, method);
    };
    let is_recorded = |failure: &Failure| match failure {
        Failure::Panicked(_) => true,
        Failure::BadArguments(_) if matches!(work.2, Caller::Object(_) | Caller::Itself) => true,
        _ => !is_awaited,
    };
    hidden.during(|| match crash::during(work, method) {
        Err(failure) if is_recorded(&failure) => Err(Secrets::hide_current_in_failure(failure)),
        ended => ended,
    })
}

pub fn reason_to_block(node: &Exec, work: &MethodCall<'_>) -> Option<String> {
    node.blocks.find(work).map(|block| block.to_string())
}
