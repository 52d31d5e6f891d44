//! A request as nodes send it. Claims and a route's mark go as more kinds of caller, so a request without
//! them has the bytes that it has in wire version 7.

use roost_api::runtime::{Address, Caller, Claims};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{IdempotencyKey, Operation, Request, RouteCall};
use crate::ids::{ObjectKey, SiteId};
use crate::trace::TraceId;

#[derive(Serialize, Deserialize)]
enum SentCaller<Name, Object, UsersClaims, Route> {
    Server(Name),
    User(Name),
    Object(Object),
    Itself,
    /// From wire version 8 on.
    UserWithClaims(Name, UsersClaims),
    /// From wire version 9 on, as is the next.
    ServerByRoute(Name, Route),
    UserByRoute(Name, Option<UsersClaims>, Route),
}

#[derive(Deserialize)]
struct Received {
    object: ObjectKey,
    operation: Operation,
    caller: SentCaller<String, Address, Claims, Box<RouteCall>>,
    key: Option<IdempotencyKey>,
    birth_site: Option<SiteId>,
    trace: Option<Box<TraceId>>,
}

impl Serialize for Request {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { object, operation, caller, claims, key, route, birth_site, trace, .. } = self;
        let caller = match (caller, claims.as_ref(), route) {
            (Caller::Server(name), _, None) => SentCaller::Server(name),
            (Caller::Server(name), _, Some(route)) => SentCaller::ServerByRoute(name, route),
            (Caller::User(name), None, None) => SentCaller::User(name),
            (Caller::User(name), Some(claims), None) => SentCaller::UserWithClaims(name, claims),
            (Caller::User(name), claims, Some(route)) => {
                SentCaller::UserByRoute(name, claims, route)
            }
            (Caller::Object(address), ..) => SentCaller::Object(address),
            (Caller::Itself, ..) => SentCaller::Itself,
        };
        (object, operation, caller, key, birth_site, trace).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Request {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Received { object, operation, caller, key, birth_site, trace } =
            Received::deserialize(deserializer)?;
        let (caller, claims, route) = match caller {
            SentCaller::Server(name) => (Caller::Server(name), None, None),
            SentCaller::ServerByRoute(name, route) => (Caller::Server(name), None, Some(route)),
            SentCaller::User(name) => (Caller::User(name), None, None),
            SentCaller::UserWithClaims(name, claims) => (Caller::User(name), Some(claims), None),
            SentCaller::UserByRoute(name, claims, route) => {
                (Caller::User(name), claims, Some(route))
            }
            SentCaller::Object(address) => (Caller::Object(address), None, None),
            SentCaller::Itself => (Caller::Itself, None, None),
        };
        Ok(Self { claims, key, route, birth_site, trace, ..Self::new(object, operation, caller) })
    }
}
