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

/// They are stored with the key. A larger call is known again only if it is the same.
const MAX_PARTS: usize = 256;
const MAX_ARGUMENTS_BYTES: usize = 64 << 10;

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

fn parts_of(Call { method, args }: &Call) -> Option<Vec<u32>> {
    let args = str::from_utf8(args).ok().filter(|it| it.len() <= MAX_ARGUMENTS_BYTES)?;
    let mut parts = Vec::new();
    add_parts(xxh3_64(method.as_bytes()), args, &mut parts)?;
    parts.sort_unstable();
    Some(parts)
}

/// An object may gain members and be the same, and a null stands for one that a handler has left out. A
/// list may not gain items.
fn add_parts(place: u64, json: &str, parts: &mut Vec<u32>) -> Option<()> {
    let (own, inner) = match json.as_bytes().first()? {
        b'{' => {
            let mut members = serde_json::from_str::<BTreeMap<String, &RawValue>>(json).ok()?;
            members.retain(|_, value| value.get() != "null");
            (0, members)
        }
        b'[' => {
            let items = serde_json::from_str::<Vec<&RawValue>>(json).ok()?;
            let places = (0_usize..).map(|nth| nth.to_string());
            (1 + items.len() as u64, places.zip(items).collect())
        }
        _ => (xxh3_64(json.as_bytes()), BTreeMap::new()),
    };
    parts.push(xxh3_64_with_seed(&own.to_le_bytes(), place) as u32);
    (parts.len() + inner.len() <= MAX_PARTS).then_some(())?;
    inner.into_iter().try_for_each(|(name, value)| {
        add_parts(xxh3_64_with_seed(name.as_bytes(), place), value.get(), parts)
    })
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
    fn other_code_repeats_a_call_if_it_only_adds_values_or_only_leaves_them_out() {
        let first = mark("old", "{}", "buy", r#"{"seats":[{"row":7}],"note":"gift"}"#);
        for (args, is_repeat) in [
            (r#"{"seats":[{"row":7}],"note":"gift","way":"web"}"#, true),
            (r#"{"seats":[{"row":7,"aisle":null}],"note":"gift"}"#, true),
            (r#"{"seats":[{"row":7}]}"#, true),
            (r#"{"seats":[{"row":8}],"note":"gift"}"#, false),
            (r#"{"seats":[{"row":7},{"row":8}],"note":"gift"}"#, false),
            (r#"{"seats":[{"row":7}],"note":null}"#, true),
            (r#"{"seats":[{"row":7}],"note":"late"}"#, false),
            (r#"{"seats":[{"row":7}],"way":"web"}"#, false),
        ] {
            assert_eq!(mark("new", "{ }", "buy", args).repeats(&first), is_repeat, "{args}");
        }
        assert!(mark("new", "{}", "buy", "{}").repeats(&first));
        let large = format!(r#"{{"all":{:?}}}"#, [0; MAX_PARTS]);
        for other in [
            mark("old", "{}", "buy", "{}"),
            mark("new", "[]", "buy", "{}"),
            mark("new", "{}", "hold", "{}"),
            mark("new", "{}", "buy", &large),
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
