//! Lets a write's query stand in for the headers that make it apply once.
//!
//! A proxy may drop headers that it does not know, and a write without them would still run. So both
//! clients repeat them in the query.

use http::request::Parts;
use http::{HeaderName, HeaderValue, Uri};
use percent_encoding::percent_decode_str;

use super::{objects, sent_path, stamps};
use crate::reply::Problem;

fn header_for(parameter: &str) -> Option<&'static HeaderName> {
    match parameter {
        "roost-key" => Some(&objects::KEY),
        "roost-sequence" => Some(&objects::SEQUENCE),
        "roost-stamp" => Some(&stamps::STAMP),
        "roost-birth-site" => Some(&objects::BIRTH_SITE),
        "roost-path" => Some(&sent_path::PATH),
        _ => None,
    }
}

/// Adds the headers that are missing, and takes their parameters out of the query. So an edge handler
/// sees the request that its client's user made.
pub fn restore(head: &mut Parts) -> Result<(), Problem> {
    let query = head.uri.query().filter(|it| !head.method.is_safe() && it.contains("roost-"));
    let Some(query) = query else { return Ok(()) };
    let mut others = Vec::new();
    for pair in query.split('&') {
        match pair.split_once('=').and_then(|(name, value)| Some((header_for(name)?, value))) {
            Some((name, _)) if head.headers.contains_key(name) => {}
            Some((name, value)) => {
                let value = Vec::from_iter(percent_decode_str(&value.replace('+', " ")));
                let unfit =
                    |_| Problem::new(400, "bad_header", format!("{name} has a control character"));
                head.headers.insert(name, HeaderValue::try_from(value).map_err(unfit)?);
            }
            None => others.push(pair),
        }
    }
    // No handler sees a call's query, so the most frequent request is spared a new one.
    if head.uri.path().starts_with(objects::CALLS) {
        return Ok(());
    }
    let mut target = head.uri.path().to_owned();
    if !others.is_empty() {
        target.extend(["?", &others.join("&")]);
    }
    let mut uri = std::mem::take(&mut head.uri).into_parts();
    uri.path_and_query = Some(target.try_into().expect("it is made of a valid target's parts"));
    head.uri = Uri::from_parts(uri).expect("only its query has changed");
    Ok(())
}
