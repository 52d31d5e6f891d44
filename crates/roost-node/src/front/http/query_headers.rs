//! Lets a query stand in for the headers that make a write apply once, and that guard a route's request.
//!
//! A proxy may drop headers that it does not know, and a request without them would still run. So both
//! clients put them in the query.

use http::Method;
use http::uri::PathAndQuery;
use percent_encoding::percent_decode_str;

use super::head::Head;
use super::objects;
use crate::reply::headers::is_valid_value;
use crate::reply::{Name, Problem};

fn header_for(parameter: &str, method: &Method) -> Option<Name> {
    match parameter {
        "roost-echo" => Some(Name::Echo),
        "roost-path" => Some(Name::SentPath),
        _ if method.is_safe() => None,
        "roost-key" => Some(Name::Key),
        "roost-sequence" => Some(Name::Sequence),
        "roost-stamp" => Some(Name::Stamp),
        "roost-birth-site" => Some(Name::BirthSite),
        _ => None,
    }
}

/// Adds the headers that are missing, and takes their parameters out of the query. So an edge handler
/// sees the request that its client's user made.
pub fn restore(head: &mut Head) -> Result<(), Problem> {
    let query = head.target.as_ref().and_then(PathAndQuery::query);
    let is_roosts_read = head.method.is_safe() && head.path().starts_with("/v1/");
    let query = query.filter(|it| !is_roosts_read && it.contains("roost-"));
    let Some(query) = query else { return Ok(()) };
    let mut others = Vec::new();
    for pair in query.split('&') {
        let split = pair.split_once('=');
        match split.and_then(|(name, value)| Some((header_for(name, &head.method)?, value))) {
            Some((name, _)) if head.headers.has(name) => {}
            Some((name, value)) => {
                let value = Vec::from_iter(percent_decode_str(&value.replace('+', " ")));
                if !is_valid_value(&value) {
                    let detail = format!("{name} has a control character");
                    return Err(Problem::new(400, "bad_header", detail));
                }
                head.headers.add(name, value);
            }
            None => others.push(pair),
        }
    }
    // No handler sees a call's query, so the most frequent request is spared a new one.
    if head.path().starts_with(objects::CALLS) {
        return Ok(());
    }
    let mut target = head.path().to_owned();
    if !others.is_empty() {
        target.extend(["?", &others.join("&")]);
    }
    head.target = Some(target.try_into().expect("it is made of a valid target's parts"));
    Ok(())
}
