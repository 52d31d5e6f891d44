//! Tells clients the cluster's time, and reads the stamps that they make from it.

use http::{HeaderMap, HeaderName};
use roost_core::request::{self, SendTime, is_fresh};
use roost_core::time::Timestamp;

use super::objects::number;
use crate::Handle;
use crate::clients::{Place, Problem, Response};

static TIME: HeaderName = HeaderName::from_static("roost-time");
static STAMP: HeaderName = HeaderName::from_static("roost-stamp");

/// From a client that has yet to hear the time.
const UNKNOWN: Timestamp = Timestamp(0);

pub fn stamp_in(headers: &HeaderMap) -> Result<Option<Timestamp>, Problem> {
    Ok(number(headers, &STAMP)?.map(Timestamp))
}

pub fn tell_time(node: &Handle, response: &mut Response) {
    if let Some(time) = node.shared().clients.time.stamp() {
        response.headers_mut().insert(&TIME, time.0.into());
    }
}

/// Judges a stamp by this node's time, where no owner will.
pub fn require_fresh(node: &Handle, stamp: Option<Timestamp>) -> Result<(), Problem> {
    let time = &node.shared().clients.time;
    match (stamp, time.stamp()) {
        (Some(_), None) => Err(request::Problem::Unavailable.into()),
        (Some(stamp), Some(now)) if !is_fresh(stamp, time.now().wall) => {
            Err(request::Problem::StaleStamp(now).into())
        }
        _ => Ok(()),
    }
}

/// When a write that has come by `place` was sent.
pub fn sent(
    node: &Handle,
    place: &Place,
    stamp: Option<Timestamp>,
    is_keyed: bool,
) -> Result<SendTime, Problem> {
    // Owners judge only the stamps of keyed writes, and those of the last release judge none.
    if !is_keyed || stamp == Some(UNKNOWN) || !node.map().wire_5_in_force() {
        require_fresh(node, stamp)?;
        return Ok(SendTime::After(place.awake_at()));
    }
    Ok(stamp.map_or_else(|| SendTime::After(place.awake_at()), SendTime::At))
}
