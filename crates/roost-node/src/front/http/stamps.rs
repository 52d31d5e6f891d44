//! Tells clients the cluster's time, and reads the stamps that they make from it.

use std::sync::Arc;

use roost_core::request::{self, SendTime, is_fresh};
use roost_core::time::{Era, Timestamp};

use super::access;
use super::head::Head;
use crate::front::Front;
use crate::front::client::Place;
use crate::front::client::token::Identity;
use crate::reply::{Name, Problem, Response, response};

/// From a client or a node that has yet to learn the time.
const UNKNOWN: Timestamp = Timestamp(0);

pub fn stamp_in(head: &Head) -> Result<Option<Timestamp>, Problem> {
    Ok(head.number(Name::Stamp)?.map(Timestamp))
}

/// Even a node that has no time sends the header, by which clients know a node's answer where no
/// echo passes.
pub fn tell_time(node: &Front, response: &mut Response) {
    let time = node.clients.time.told().unwrap_or(UNKNOWN);
    response.headers.set_changing(Name::Time, itoa::Buffer::new().format(time.0));
    // A client of release 0.5.0 takes anything for a route's answer once an error has lacked this.
    if response.status.as_u16() >= 400 {
        response.headers.set(Name::Timed, "routes");
    }
}

/// Refuses a stamp as a write's would be, so that a client need not send a large body to learn the time.
pub fn check(node: &Front, head: &Head) -> Result<Response, Problem> {
    if let Some(now) = node.clients.time.stamp() {
        judge(stamp_in(head)?, now)?;
    }
    Ok(response("application/json", "{}"))
}

/// Judges a stamp by this node's time, where no owner will. A node that has yet to find the time
/// refuses, since by a slow clock a late copy would pass.
pub fn require_fresh(
    node: &Front,
    caller: Option<&Arc<Identity>>,
    stamp: Option<Timestamp>,
) -> Result<(), Problem> {
    let verdict = match node.clients.time.stamp() {
        Some(now) => judge(stamp, now),
        None if stamp.is_none() => Ok(()),
        None => Err(Problem::new(503, "unavailable", "this node has yet to find the time")),
    };
    // The write will be charged when it comes again.
    verdict.inspect_err(|_| caller.into_iter().for_each(|caller| access::refund(node, caller)))
}

fn judge(stamp: Option<Timestamp>, now: Timestamp) -> Result<(), Problem> {
    match stamp {
        Some(stamp) if !is_fresh(stamp, Era::split(now).1) => {
            Err(request::Problem::StaleStamp(now).into())
        }
        _ => Ok(()),
    }
}

/// When a write that has come by `place` was sent.
pub fn sent(
    node: &Front,
    place: &Place,
    caller: &Arc<Identity>,
    stamp: Option<Timestamp>,
    is_keyed: bool,
) -> Result<SendTime, Problem> {
    // A node that only guesses leaves it to the owner to tell the time.
    let can_tell_time = stamp == Some(UNKNOWN) && node.clients.time.stamp().is_some();
    // Owners judge only the stamps of keyed writes.
    if !is_keyed || can_tell_time {
        require_fresh(node, Some(caller), stamp)?;
        return Ok(SendTime::After(place.awake_at()));
    }
    Ok(stamp.map_or_else(|| SendTime::After(place.awake_at()), SendTime::At))
}

/// Nothing judges a read's stamp, unless its refusal is then [kept](super::repeats) under its key.
pub fn of_read(stamp: Option<Timestamp>, is_keyed: bool) -> Option<SendTime> {
    stamp.filter(|_| is_keyed).map(SendTime::At)
}
