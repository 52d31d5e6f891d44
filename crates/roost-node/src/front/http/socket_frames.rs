//! What a WebSocket sends of its watches.

use std::sync::Arc;

use bytes::Bytes;

use crate::front::client::Place;
use crate::front::watch::Update;
use crate::reply::Problem;

/// Each frame is copied into its socket's buffer, which never shrinks. So a larger update or
/// answer is sent in fragments of this size.
pub const FRAGMENT_BYTES: usize = 16 << 10;

pub enum WatchFrame {
    Update(Bytes),
    /// The watcher's own first fragment, and the shared rest.
    LargeUpdate(Bytes, Bytes),
    /// The watch with this id has ended, or could not start.
    Failed(u64, Problem),
    /// The answer to the ping with this id.
    Pong(u64),
}

pub fn update_frame(id: u64, update: &Arc<Update>, to: &Place) -> WatchFrame {
    match update.rest_of_body(to) {
        Ok(rest) if rest.len() > FRAGMENT_BYTES => WatchFrame::LargeUpdate(frame_of(id, &[]), rest),
        Ok(rest) => WatchFrame::Update(frame_of(id, &rest)),
        Err(problem) => WatchFrame::Update(error_frame(Some(id), problem)),
    }
}

pub fn frame_of(id: u64, rest_of_body: &[u8]) -> Bytes {
    [br#"{"id":"#, itoa::Buffer::new().format(id).as_bytes(), b",", rest_of_body].concat().into()
}

pub fn error_frame(id: Option<u64>, problem: &Problem) -> Bytes {
    let id = id.map_or("null".into(), |id| id.to_string());
    format!("{{\"id\":{id},\"error\":{}}}", problem.to_json()).into()
}
