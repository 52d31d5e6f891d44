//! Keeps the order of a client's writes in a continuous backup, though it changes gateways.
//!
//! A gateway's answer tells a time that is no lower than any entry's stamp that it has heard of. The
//! client's next stamp is no lower than that, and the next gateway rises above it before it sends the
//! write on.
//!
//! Anyone can send any stamp. So a gateway rises to no more than [`TIME_TOLERANCE`] past its own time,
//! and holds a write back until that is enough. No entry's stamp is then further ahead of any node than
//! twice the tolerance, so a client's stamp that is further ahead was never told, and is ignored.

use std::time::Duration;

use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::request::{Request, TIME_TOLERANCE};
use roost_types::time::Era;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// Raises the node's stamp above the write's, or says how long the write must first wait.
pub(super) fn rise_above(cx: &mut Context, write: &Request) -> Option<Duration> {
    let (_, sent) = Era::split(write.client_stamp.filter(|_| write.operation.writes())?);
    if !cx.has_heard_a_peer {
        return Some(ASK_AGAIN_AFTER);
    }
    let is_heeded = cx.stamp.is_running()
        && cx.clock.can_tell_time()
        && sent <= cx.now.wall + 2 * TIME_TOLERANCE
        && !Bug::UnheededClientStamp.is_planted();
    let (floor, limit) = (cx.stamp.at_end_of(sent), cx.now.wall + TIME_TOLERANCE);
    if !is_heeded || floor <= cx.stamp {
        return None;
    }
    if sent >= limit {
        return Some(sent.since(limit) + Duration::from_millis(1));
    }
    cx.stamp = floor;
    None
}
