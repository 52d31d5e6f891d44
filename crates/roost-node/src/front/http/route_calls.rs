//! Marks the keyed calls of one request's handler, so that an owner knows their repeats after a deploy.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use http::{Method, Request, Uri};
use roost_core::request::RouteCall;
use roost_sdk::fingerprint::fingerprint;
use roost_sdk::runtime::Call;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub struct RouteCalls {
    code: u64,
    method: Method,
    uri: Uri,
    body: Bytes,
    /// Most requests make no keyed call.
    digest: OnceLock<u64>,
}

impl RouteCalls {
    pub fn new(name_of_code: &str, request: &Request<Bytes>) -> Self {
        Self {
            code: xxh3_64(name_of_code.as_bytes()),
            method: request.method().clone(),
            uri: request.uri().clone(),
            body: request.body().clone(),
            digest: OnceLock::new(),
        }
    }

    pub fn mark(&self, call: &Call) -> RouteCall {
        let request = *self.digest.get_or_init(|| {
            let target = self.uri.path_and_query().map_or("", |it| it.as_str());
            let method = format!("{} {target}", self.method);
            fingerprint(&Call { method, args: self.body.clone() })
        });
        RouteCall { request, code: self.code, parts: parts_of(call).unwrap_or_default() }
    }
}

/// Only what a deploy declares may come and go, since a handler may choose all else by the state. A call
/// names every argument of its method, with a null for one that is left out. So a null counts as a value.
fn parts_of(Call { method, args }: &Call) -> Option<Vec<u32>> {
    let args = serde_json::from_slice::<BTreeMap<String, &RawValue>>(args).ok()?;
    let method = xxh3_64(method.as_bytes());
    let place_of = |name: &str| xxh3_64_with_seed(name.as_bytes(), method);
    let values =
        args.iter().map(|(name, it)| xxh3_64_with_seed(it.get().as_bytes(), place_of(name)));
    let mut parts = Vec::from_iter(values.chain([method]).map(|it| it as u32));
    parts.sort_unstable();
    Some(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(code: &str, body: &str, method: &str, args: &str) -> RouteCall {
        let request = Request::post("/buy").body(Bytes::from(body.to_owned())).unwrap();
        RouteCalls::new(code, &request)
            .mark(&Call { method: method.into(), args: args.to_owned().into() })
    }

    #[test]
    fn other_code_repeats_a_call_if_its_method_only_gains_arguments_or_only_loses_them() {
        let first = mark("old", "{}", "buy", r#"{"seats":[{"row":7}],"note":"gift"}"#);
        for (args, is_repeat) in [
            (r#"{"seats":[{"row":7}],"note":"gift","way":"web"}"#, true),
            (r#"{"seats":[{"row":7,"aisle":2}],"note":"gift"}"#, false),
            (r#"{"seats":[{"row":7}]}"#, true),
            (r#"{"seats":[{"row":8}],"note":"gift"}"#, false),
            (r#"{"seats":[{"row":7},{"row":8}],"note":"gift"}"#, false),
            (r#"{"seats":[{"row":7}],"note":null}"#, false),
            (r#"{"seats":[{"row":7}],"note":"late"}"#, false),
            (r#"{"seats":[{"row":7}],"way":"web"}"#, false),
        ] {
            assert_eq!(mark("new", "{ }", "buy", args).repeats(&first), is_repeat, "{args}");
        }
        assert!(mark("new", "{}", "buy", "{}").repeats(&first));
        let basket = |code, args: &str| mark(code, "{}", "buy", args);
        let one_seat = basket("old", r#"{"basket":{"A1":1}}"#);
        assert!(!basket("new", r#"{"basket":{"A1":1,"A2":1}}"#).repeats(&one_seat));
        let large = format!(r#"{{"all":{:?}"#, [0; 1000]);
        let noted = basket("new", &format!(r#"{large},"note":1}}"#));
        assert!(noted.repeats(&basket("old", &format!("{large}}}"))));
        for other in [
            mark("old", "{}", "buy", "{}"),
            mark("new", "[]", "buy", "{}"),
            mark("new", "{}", "hold", "{}"),
        ] {
            assert!(!other.repeats(&first), "{other:?}");
        }
    }

    #[test]
    #[should_panic(expected = "KNOWN BUG")]
    fn known_bug_a_repeat_gets_its_first_answer_though_a_deploy_has_changed_a_value() {
        let first = mark("old", "{}", "buy", r#"{"price":10}"#);
        let again = mark("new", "{}", "buy", r#"{"price":12}"#);
        assert!(again.repeats(&first), "KNOWN BUG: it counts as another call");
    }
}
