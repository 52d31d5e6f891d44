//! A request as nodes send it. Claims go as one more kind of caller, so a request without them has the
//! bytes that it has in wire version 7.

use roost_api::runtime::{Address, Caller, Claims};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{IdempotencyKey, Operation, Request};
use crate::ids::{ObjectKey, SiteId};
use crate::trace::TraceId;

#[derive(Serialize, Deserialize)]
enum SentCaller<Name, Object, UsersClaims> {
    Server(Name),
    User(Name),
    Object(Object),
    Itself,
    /// From wire version 8 on.
    UserWithClaims(Name, UsersClaims),
}

#[derive(Deserialize)]
struct Received {
    object: ObjectKey,
    operation: Operation,
    caller: SentCaller<String, Address, Claims>,
    key: Option<IdempotencyKey>,
    birth_site: Option<SiteId>,
    trace: Option<Box<TraceId>>,
}

impl Serialize for Request {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { object, operation, caller, claims, key, birth_site, trace, .. } = self;
        let caller = match (caller, claims) {
            (Caller::Server(name), _) => SentCaller::Server(name),
            (Caller::User(name), None) => SentCaller::User(name),
            (Caller::User(name), Some(claims)) => SentCaller::UserWithClaims(name, claims),
            (Caller::Object(address), _) => SentCaller::Object(address),
            (Caller::Itself, _) => SentCaller::Itself,
        };
        (object, operation, caller, key, birth_site, trace).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Request {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Received { object, operation, caller, key, birth_site, trace } =
            Received::deserialize(deserializer)?;
        let (caller, claims) = match caller {
            SentCaller::Server(name) => (Caller::Server(name), None),
            SentCaller::User(name) => (Caller::User(name), None),
            SentCaller::UserWithClaims(name, claims) => (Caller::User(name), Some(claims)),
            SentCaller::Object(address) => (Caller::Object(address), None),
            SentCaller::Itself => (Caller::Itself, None),
        };
        Ok(Self { claims, key, birth_site, trace, ..Self::new(object, operation, caller) })
    }
}
