//! A stand-in for the next release, built only for the test of a mixed cluster. It is also the
//! worked example of a change to the wire: it adds a field and a message, both as new variants.

use roost_core::cluster::ClusterMap;
use roost_core::codec::WIRE_VERSION;
use roost_core::io::PeerMessage;
use roost_core::time::Instant;

use super::peer::Link;
use crate::net::connection::frame::Frame;

const ADDED_IN: u16 = WIRE_VERSION + 1;

/// The new form once every node can read it, and the old one until then.
pub fn frame<'a>(
    map: &ClusterMap,
    now: Instant,
    message: &'a PeerMessage,
) -> Frame<&'a PeerMessage> {
    if map.wire_version >= ADDED_IN { Frame::Dated(message, now) } else { Frame::Message(message) }
}

/// Answers the new field with the new message, and hands on what the older release would have sent.
/// It needs no check: a peer that sends the new form has seen the version raised.
pub fn receive(link: &mut Link, frame: Frame) -> Frame {
    static ECHOED: std::sync::Once = std::sync::Once::new();
    match frame {
        Frame::Dated(message, sent) => {
            link.send_control(&Frame::Echo(sent));
            return Frame::Message(message);
        }
        Frame::Echo(_) => ECHOED.call_once(|| tracing::info!("a peer has echoed a date")),
        _ => {}
    }
    frame
}
