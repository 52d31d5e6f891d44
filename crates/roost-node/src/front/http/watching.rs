//! One client's watch, whether it is sent as events or over a WebSocket.
//!
//! A transport only encodes what it gets from here. It may call the watch current, by a heartbeat or a
//! pong, only after it has sent the news of a look that it has just taken. Each look checks the proof
//! and the caller's right, and one comes every few seconds even if nothing happens.

use std::task::{Context, Poll};
use std::time::Duration;

use roost_core::ids::{ObjectKey, Version};
use roost_core::io::Watch;
use roost_sdk::runtime::{Call, Caller, Claims, Classes, DeployNumber, MethodKind};
use roost_sdk::{Failure, glue};
use serde::Deserialize;

use super::access::{WatchPermit, require_open};
use super::call::old_build;
use super::on_behalf::OnBehalf;
use crate::front::Front;
use crate::front::client::Place;
use crate::front::client::token::Grant;
use crate::front::watch::{Look, News, Watcher};
use crate::reply::Problem;

const STARTS_WITHIN: Duration = Duration::from_secs(4);
/// A frozen client's kernel goes on taking what is sent. So a visit ends if its client has given no
/// sign of life for this long.
pub const VISITOR_SILENT_FOR: Duration = Duration::from_secs(45);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoArguments {}

pub struct Watching {
    watcher: Watcher,
    /// The revision of the node's classes under which the caller was last found to have the right.
    authorized_at: u64,
    permit: WatchPermit,
    claims: Claims,
    pub is_visit: bool,
}

impl Watching {
    /// Waits for the object's first answer, so that a watch which can never work fails as a call
    /// would. A refusal is no such failure: a later version may be answered.
    pub async fn start(
        node: &Front,
        grant: &Grant,
        place: &Place,
        object: ObjectKey,
        call: Call,
        seen: Option<Version>,
    ) -> Result<Self, Problem> {
        let permit = WatchPermit::take(node, &grant.identity)?;
        // Retryable, so that a watch which reconnects during a block outlasts it.
        let asked = OnBehalf::begin(node, &object, &call, grant.identity.digest())
            .map_err(|_| Problem::from(roost_core::request::Problem::Blocked))
            .map_err(|blocked| Problem::new(503, blocked.code, blocked.detail))?;
        // The caller has been authorised, and a read-only method never sees who it was.
        let caller = Caller::Server(String::new());
        let (kind, connection) = (kind_of(node, &object, &call.method), place.number());
        let (watches, mut watch) = (&node.watches, Watch { object, call, caller });
        let mut watcher = match kind {
            MethodKind::Topic => {
                // So all its listeners have one feed.
                glue::parse::<NoArguments>(&std::mem::replace(&mut watch.call.args, "{}".into()))?;
                let since = deploy_of(node, &watch.object);
                Watcher::listening(watches, node, connection, watch, since)
            }
            MethodKind::Join { .. } => {
                watch.caller = grant.identity.caller.clone();
                let claims = grant.users_claims();
                Watcher::attending(watches, node, connection, watch, claims)
            }
            _ => Watcher::new(watches, connection, watch),
        };
        let first = tokio::time::timeout(STARTS_WITHIN, watcher.first()).await;
        match &first {
            Ok(News::Update(update)) if let Some(problem) = update.fault() => {
                return Err(problem.clone());
            }
            Ok(News::Stalled) if watcher.lacks_room() => return Err(Problem::overloaded()),
            Ok(News::Stalled) => {}
            Ok(_) => asked.answered(),
            Err(_) => watcher.assume_stalled(),
        }
        // Events and visits have no versions.
        let has_versions = !matches!(kind, MethodKind::Topic | MethodKind::Join { .. });
        watcher.start_after(seen.filter(|_| has_versions));
        let is_visit = matches!(kind, MethodKind::Join { .. });
        Ok(Self { watcher, authorized_at: 0, permit, claims: grant.claims.clone(), is_visit })
    }

    /// Follows the taking of news, so that a release which gave the news has also given the right.
    fn check_right(&mut self) -> Result<(), Problem> {
        let WatchPermit(node, identity) = &self.permit;
        require_open(node, &identity.tenant)?;
        let revision = node.exec.releases.revision();
        // Any deploy may take a user's right away.
        if revision != self.authorized_at && matches!(identity.caller, Caller::User(_)) {
            let Watch { object, call, .. } = self.watcher.watch();
            match node.exec.app_of(object).authorize(
                object.class(),
                object.id(),
                call,
                (&identity.caller, &self.claims),
            ) {
                // Its owner may answer by a release that this node has yet to load.
                Err(Failure::NoSuchMethod) if node.exec.lacks_deploy(object.tenant()) => {
                    return Err(old_build("the watched method is missing"));
                }
                // A method that is gone answers nothing, and a rollback may bring it back.
                Ok(()) | Err(Failure::NoSuchMethod) => self.authorized_at = revision,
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

    /// Counts its reports from now, and not by its connection's beat.
    pub fn report_from_now(&mut self) {
        self.watcher.report_from_now();
    }

    /// Waits for news or for the next report. The watch must end if this fails.
    pub fn poll_look(&mut self, cx: &Context<'_>) -> Poll<Result<Look, Problem>> {
        self.watcher.poll_look(cx).map(|look| self.check_right().map(|()| look))
    }

    /// As [`Self::poll_look`], without the wait.
    pub fn look_now(&mut self) -> Result<Look, Problem> {
        let news = self.watcher.catch_up();
        self.check_right().map(|()| Look { news, is_report: false })
    }
}

/// The last that changed the object's code. No deploy changes a compiled-in class.
fn deploy_of(node: &Front, object: &ObjectKey) -> DeployNumber {
    let releases = &node.exec.releases;
    let release = releases.release_of(object.tenant(), object.class(), object.id());
    release.map_or(DeployNumber::NONE, |_| releases.deploy_of(object.tenant()))
}

fn kind_of(node: &Front, object: &ObjectKey, method: &str) -> MethodKind {
    let app = node.exec.app_of(object);
    app.class(object.class())
        .and_then(|it| it.method(method))
        .map_or(MethodKind::Plain, |it| it.kind)
}

/// Whether the method can be watched although it writes.
pub fn is_join(node: &Front, object: &ObjectKey, method: &str) -> bool {
    matches!(kind_of(node, object, method), MethodKind::Join { .. })
}

/// The version that a watch must pass, for a client that has seen `after` and wants `min_version`.
///
/// `after` itself is sent again, since a deploy may have changed its answer while the client was away.
pub fn floor(after: Option<Version>, min_version: Version) -> Option<Version> {
    after.unwrap_or_default().max(min_version).0.checked_sub(1).map(Version)
}
