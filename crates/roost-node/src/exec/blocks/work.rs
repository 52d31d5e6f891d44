//! One run of the tenant's code, and the sets of such runs that a block can name.

use std::fmt;
use std::os::fd::RawFd;

use roost_core::ids::ObjectKey;
use roost_core::turn::Turn;
use roost_sdk::runtime::{Call, Caller};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::asker::{describe, digest_of_caller, is_among};

/// A turn, an attempt of an effect, or a request to a route.
///
/// A signal handler calls these methods, so they must not allocate or take a lock.
pub trait Work {
    /// The pieces of a name such as `seatmap.hold`, `effect(charge)` or `GET /sales/{sale}`.
    fn handler(&self) -> [&str; 3];
    fn tenant(&self) -> &str;
    /// The object's id, or the path of a route's request. It is empty if only the handler is known.
    fn id(&self) -> &str;
    fn digest_of_arguments(&self) -> u64;

    /// `None` unless it is known who asked for the work.
    fn digest_of_asker(&self) -> Option<u64> {
        None
    }

    /// It runs in the sandbox, so it shares only its name with a compiled-in handler.
    fn is_deployed(&self) -> bool {
        false
    }

    /// The connection of a client that waits for it. That may have been closed since.
    fn socket(&self) -> Option<RawFd> {
        None
    }
}

pub struct MethodCall<'a>(pub &'a ObjectKey, pub &'a Call, pub &'a Caller);

impl<'a> MethodCall<'a> {
    pub fn of(turn: &'a Turn) -> Self {
        Self(turn.object(), turn.call(), turn.caller())
    }
}

impl Work for MethodCall<'_> {
    fn handler(&self) -> [&str; 3] {
        [self.0.class(), ".", &self.1.method]
    }

    fn tenant(&self) -> &str {
        self.0.tenant()
    }

    fn id(&self) -> &str {
        self.0.id()
    }

    fn digest_of_arguments(&self) -> u64 {
        xxh3_64(&self.1.args)
    }

    fn digest_of_asker(&self) -> Option<u64> {
        digest_of_caller(self.2)
    }
}

/// Some of one handler's work. A field that is `None` matches anything.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scope {
    pub handler: String,
    pub tenant: Option<String>,
    pub id: Option<String>,
    /// Their digest.
    pub arguments: Option<u64>,
    /// The digest of a token's subject, or of a visitor's address, or the name of a crowd.
    pub user: Option<u64>,
}

impl Scope {
    /// Just this work.
    pub(crate) fn of(work: &impl Work) -> Self {
        Self {
            handler: work.handler().concat(),
            tenant: Some(work.tenant().into()),
            id: Some(work.id().into()),
            arguments: Some(work.digest_of_arguments()),
            user: work.digest_of_asker(),
        }
    }

    /// Of a crash's culprit: it is a task or a thread that a compiled-in handler started.
    pub(super) fn is_spawned(&self) -> bool {
        self.tenant.is_none()
    }

    /// Whether all of `other` is within this scope.
    pub fn contains(&self, other: &Self) -> bool {
        self.handler == other.handler
            && (self.tenant.is_none() || self.tenant == other.tenant)
            && (self.id.is_none() || self.id == other.id)
            && (self.arguments.is_none() || self.arguments == other.arguments)
            && self.user.is_none_or(|it| is_among(other.user, it))
    }

    /// Returns a test of whether a scope covers the work, which is cheap to repeat.
    pub(super) fn covering(work: &impl Work) -> impl Fn(&Self) -> bool {
        let (handler, tenant, id) = (work.handler(), work.tenant(), work.id());
        move |scope| {
            let rest = handler.iter().try_fold(&*scope.handler, |rest, it| rest.strip_prefix(it));
            rest == Some("")
                && scope.tenant.as_ref().is_none_or(|it| it == tenant)
                && scope.id.as_ref().is_none_or(|it| it == id)
                && scope.user.is_none_or(|it| is_among(work.digest_of_asker(), it))
                && scope.arguments.is_none_or(|it| it == work.digest_of_arguments())
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.arguments.is_some() {
            f.write_str("one call of ")?;
        }
        f.write_str(&self.handler)?;
        self.id.iter().try_for_each(|id| write!(f, " on {id:?}"))?;
        self.user.iter().try_for_each(|&user| write!(f, " by {}", describe(user)))?;
        self.tenant.iter().try_for_each(|tenant| write!(f, " (tenant {tenant})"))
    }
}
