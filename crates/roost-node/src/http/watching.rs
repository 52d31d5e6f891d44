//! One client's watch, whether it is sent as events or over a WebSocket.

use std::task::{Context, Poll};
use std::time::Duration;

use roost_core::ids::{ObjectKey, Version};
use roost_core::io::Watch;
use roost_sdk::Failure;
use roost_sdk::runtime::{Call, Caller, Classes, DeployNumber};

use super::access::WatchPermit;
use super::call::require_unblocked;
use crate::Handle;
use crate::blocks::MethodCall;
use crate::client::token::Grant;
use crate::client::{Place, Problem};
use crate::watch::{News, Watcher};

const STARTS_WITHIN: Duration = Duration::from_secs(4);

pub struct Watching {
    watcher: Watcher,
    /// Only of a user's watch of a deployed class, since other rights change only with a restart.
    right: Option<Box<Right>>,
    _permit: WatchPermit,
}

/// A user's right to a watch, which any deploy may take away.
struct Right {
    node: Handle,
    asked: Watch,
    held_at: DeployNumber,
}

impl Watching {
    /// Waits for the object's first answer, so that a watch which can never work fails as a call
    /// would. A refusal is no such failure: a later version may be answered.
    pub async fn start(
        node: &Handle,
        grant: &Grant,
        place: &Place,
        object: ObjectKey,
        call: Call,
        seen: Option<Version>,
    ) -> Result<Self, Problem> {
        // Retryable, so that a watch which reconnects during a block outlasts it.
        require_unblocked(node, &MethodCall(&object, &call, &grant.identity.caller))
            .map_err(|blocked| Problem::new(503, blocked.code, blocked.detail))?;
        let permit = WatchPermit::take(node, &grant.identity)?;
        let caller = &grant.identity.caller;
        let may_change =
            matches!(caller, Caller::User(_)) && node.app().class(object.class()).is_none();
        let right = may_change.then(|| {
            let asked =
                Watch { object: object.clone(), call: call.clone(), caller: caller.clone() };
            Box::new(Right { node: node.clone(), asked, held_at: DeployNumber::NONE })
        });
        // The caller has been authorised, and a read-only method never sees who it was.
        let caller = Caller::Server(String::new());
        let mut watcher =
            Watcher::new(&node.shared().watches, place.number(), Watch { object, call, caller });
        let first = tokio::time::timeout(STARTS_WITHIN, watcher.next()).await;
        match &first {
            Ok(News::Update(update)) if let Some(problem) = update.fault() => {
                return Err(problem.clone());
            }
            Ok(News::Stalled) if watcher.lacks_room() => return Err(Problem::overloaded()),
            Ok(_) => {}
            Err(_) => watcher.assume_stalled(),
        }
        watcher.start_after(seen);
        Ok(Self { watcher, right, _permit: permit })
    }

    /// Call it after taking news and before sending it. The watch must end if this fails.
    pub fn check_right(&mut self) -> Result<(), Problem> {
        let Some(Right { node, asked, held_at }) = self.right.as_deref_mut() else { return Ok(()) };
        let deploy = node.shared().releases.latest_deploy();
        if deploy != *held_at {
            let Watch { object, call, caller } = &*asked;
            match node.app_of(object).authorize(object.class(), object.id(), call, caller) {
                // A method that is gone answers nothing, and a rollback may bring it back.
                Ok(()) | Err(Failure::NoSuchMethod) => *held_at = deploy,
                Err(refusal) => return Err(refusal.into()),
            }
        }
        Ok(())
    }

    pub fn with_differences(mut self, are_wanted: bool) -> Self {
        if are_wanted {
            self.watcher.ask_for_differences();
        }
        self
    }

    /// As of the last news. A watch starts stalled if its object gave no first answer in time.
    pub fn is_stalled(&self) -> bool {
        self.watcher.is_stalled()
    }

    /// Loses nothing if it is cancelled.
    pub async fn next(&mut self) -> News {
        self.watcher.next().await
    }

    /// Makes its reports itself.
    pub fn poll_with_reports(&mut self, cx: &Context<'_>) -> Poll<News> {
        self.watcher.poll_with_reports(cx)
    }

    /// Call it once in [`REPORT_EVERY`](crate::watch::REPORT_EVERY), since an answer that stays the
    /// same is news at no other time.
    pub fn report(&mut self) -> Option<News> {
        self.watcher.report()
    }
}

/// The version that a watch must pass, for a client that has seen `after` and wants `min_version`.
///
/// `after` itself is sent again, since a deploy may have changed its answer while the client was away.
pub fn floor(after: Option<Version>, min_version: Version) -> Option<Version> {
    after.unwrap_or_default().max(min_version).0.checked_sub(1).map(Version)
}
