//! One task serves an HTTP/2 connection and all of its streams.
//!
//! In each pass it sends the answers that are ready, in one write, and only then reads new requests.

mod download;
mod open_streams;
mod request_head;
mod response_head;
mod stream;
mod woken;

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use roost_http2::{Session, Settings, Wire};
use tokio::task::coop::unconstrained;

use self::open_streams::OpenStreams;
use super::head::MAX_HEAD_BYTES;
use super::inlet::Inlet;
use super::seldom::Seldom;
use crate::front::Front;
use crate::front::client::Place;

const SETTINGS: Settings = Settings {
    max_streams: 16_384,
    max_head_bytes: MAX_HEAD_BYTES as u32,
    stream_window_bytes: 1 << 20,
    window_bytes: 4 << 20,
};
/// After so many steps of its streams, a connection lets the others of its thread have a turn.
const STEPS_PER_PASS: usize = 256;
/// A read counts as this many steps, since its frames may concern no stream.
const STEPS_PER_READ: usize = 16;
/// A client that leaves more than these unread is not read from either.
const MAX_QUEUED_FRAMES: usize = 1024;

/// After `stopping`, it serves only the requests that the client has already sent.
pub async fn serve(
    node: Front,
    place: Place,
    socket: Inlet,
    mut stopping: Seldom<'_>,
) -> io::Result<()> {
    let (session, streams) = (Session::server(SETTINGS), OpenStreams::new(node, place));
    let mut connection = Connection { wire: Wire::new(socket), session, streams };
    // Tokio's budget is for one stream's worth of work. Once spent, it would refuse the write.
    unconstrained(poll_fn(|cx| {
        if stopping.poll_unpin(cx).is_ready() {
            connection.session.give_notice();
            // Its answer comes behind every request that was sent before the notice arrived.
            connection.session.ping();
        }
        connection.pass(cx)
    }))
    .await
}

struct Connection {
    wire: Wire<Inlet>,
    session: Session<OpenStreams>,
    streams: OpenStreams,
}

impl Connection {
    fn pass(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { wire, session, streams } = self;
        let (mut steps, mut may_have_input) = (0, true);
        while steps < STEPS_PER_PASS {
            // Encoding wakes the streams whose bodies it has used up, and they may have more at once.
            loop {
                steps += streams.step(session, STEPS_PER_PASS - steps);
                let has_room = wire.gather(session, streams)?;
                if !has_room || steps == STEPS_PER_PASS || !streams.has_work() {
                    break;
                }
            }
            let is_sent = wire.poll_send(cx, session, streams)?.is_ready();
            if is_sent && session.is_over() {
                return wire.poll_shutdown(cx);
            }
            if may_have_input && (is_sent || session.queued_frames() <= MAX_QUEUED_FRAMES) {
                may_have_input = wire.poll_receive(cx, session, streams)?.is_ready();
                if may_have_input {
                    steps += STEPS_PER_READ;
                    continue;
                }
            }
            if streams.poll_for_work(cx).is_pending() {
                return Poll::Pending;
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
