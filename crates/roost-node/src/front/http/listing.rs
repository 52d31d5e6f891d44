//! `GET /v1/objects/CLASS`: a page of the class's ids, for servers.

use http::Method;
use percent_encoding::percent_decode_str;

use super::objects::CALLS;
use super::routes::Exchange;
use super::{access, call};
use crate::control::ids;
use crate::control::ids::IdQuery;
use crate::reply::{Problem, Response, json};

const DEFAULT_LIMIT: usize = 1000;

pub fn is_asked_for(path: &str) -> bool {
    !path.bytes().skip(CALLS.len()).any(|byte| byte == b'/')
}

pub async fn serve(exchange: &mut Exchange) -> Result<Response, Problem> {
    let grant = exchange.admit()?;
    let (node, head, tenant) = (&exchange.node, &exchange.head, &grant.identity.tenant);
    access::require_open(node, tenant)?;
    let class = percent_decode_str(&head.path()[CALLS.len()..]).decode_utf8_lossy();
    call::object_key(node, tenant, &class, "any")?;
    exchange.require(Method::GET)?;
    access::require_server(&grant.identity)?;
    let mut query = IdQuery {
        tenant: tenant.to_string(),
        class: class.into_owned(),
        prefix: String::new(),
        after: None,
        limit: DEFAULT_LIMIT,
    };
    for (name, value) in form_urlencoded::parse(head.query().unwrap_or("").as_bytes()) {
        match &*name {
            "prefix" => query.prefix = value.into(),
            "after" => query.after = (!value.is_empty()).then(|| value.into()),
            "limit" => query.limit = value.parse().unwrap_or(0),
            "access_token" => {}
            _ => {
                let detail =
                    format!("a listing takes `prefix`, `after` and `limit`, not {name:.64?}");
                return Err(Problem::new(422, "bad_arguments", detail));
            }
        }
    }
    let _busy = exchange.place.busy();
    let page = ids::page(&node.control, query).await?;
    // News of an import may have come just ahead of its ids.
    access::require_open(node, tenant)?;
    Ok(json(&page))
}
