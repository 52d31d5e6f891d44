//! What waits to go to one peer: a bounded queue for each priority.
//!
//! The queues are also the emulator's delay line. They note when a message was sent, not when it
//! is due, so a change of delay applies at once to all that is waiting.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use roost_core::io::Priority;
use roost_core::time::Instant;

use crate::net::connection::frame;
use crate::net::connection::frame::Frame;
use crate::net::connection::parts::Part;

/// By priority. A queue under its bound takes one more message, of any size.
const QUEUE_BYTES: [usize; 3] = [4 << 20, 32 << 20, 16 << 20];
/// A higher priority can overtake between chunks, and between the parts of a larger frame.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox([Queue; 3]);

#[derive(Default)]
struct Queue {
    /// Whole frames, oldest first.
    chunks: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    /// How much of the oldest chunk has left in parts.
    sent_bytes: usize,
}

impl Queue {
    /// The oldest chunk, or a frame with its next part.
    fn pop(&mut self, number: u8) -> Option<(Instant, Vec<u8>)> {
        let (sent, chunk) = self.chunks.front()?;
        if !is_one_large_frame(chunk) {
            return self.pop_whole();
        }
        let (start, end) = (self.sent_bytes, chunk.len().min(self.sent_bytes + CHUNK_BYTES));
        let bytes = Bytes::copy_from_slice(&chunk[start..end]);
        let part = Frame::<()>::Part(Part { queue: number, is_first: start == 0, bytes });
        let (sent, mut encoded) = (*sent, Vec::new());
        frame::encode(&part, &mut encoded);
        self.sent_bytes = end;
        if end == chunk.len() {
            self.pop_whole();
        }
        Some((sent, encoded))
    }

    fn pop_whole(&mut self) -> Option<(Instant, Vec<u8>)> {
        let (sent, chunk) = self.chunks.pop_front()?;
        (self.bytes, self.sent_bytes) = (self.bytes - chunk.len(), 0);
        Some((sent, chunk))
    }
}

/// A chunk of several frames is never so long.
fn is_one_large_frame(chunk: &[u8]) -> bool {
    chunk.len() >= 2 * CHUNK_BYTES
}

impl Outbox {
    /// Returns false if the frame was dropped.
    pub fn push(&mut self, now: Instant, priority: Priority, frame: &[u8]) -> bool {
        let queue = &mut self.0[priority as usize];
        if queue.bytes >= QUEUE_BYTES[priority as usize] {
            return false;
        }
        match queue.chunks.back_mut() {
            Some((sent, chunk)) if *sent == now && chunk.len().max(frame.len()) < CHUNK_BYTES => {
                chunk.extend_from_slice(frame);
            }
            _ => {
                // A batch most often has a second frame for the same queue.
                let room = frame.len() + frame.len().clamp(512, 4096);
                let (_, chunk) = queue.chunks.push_back_mut((now, Vec::with_capacity(room)));
                chunk.extend_from_slice(frame);
            }
        }
        queue.bytes += frame.len();
        true
    }

    /// The most urgent chunk that has waited for `delay` by `now`, and when it was sent. A large
    /// frame leaves in parts.
    pub fn pop(&mut self, now: Instant, delay: Duration) -> Option<(Instant, Vec<u8>)> {
        let is_due = |queue: &Queue| queue.chunks.front().is_some_and(|it| it.0 + delay <= now);
        let (queue, number) = self.0.iter_mut().zip(0..).find(|(queue, _)| is_due(queue))?;
        queue.pop(number)
    }

    /// Begins again with each frame that has partly left, since a new connection has none of it.
    pub fn rewind(&mut self) {
        self.0.iter_mut().for_each(|queue| queue.sent_bytes = 0);
    }

    /// When the oldest waiting message was sent.
    pub fn oldest(&self) -> Option<Instant> {
        self.0.iter().filter_map(|queue| Some(queue.chunks.front()?.0)).min()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|queue| queue.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::connection::parts::Assembly;

    const START: Instant = Instant(0);

    fn framed(text: &str) -> Vec<u8> {
        let mut frame = Vec::new();
        assert!(frame::encode(&text, &mut frame));
        frame
    }

    fn pop_text(outbox: &mut Outbox, now: Instant, delay: Duration) -> Vec<String> {
        let mut texts = Vec::new();
        while let Some((_, chunk)) = outbox.pop(now, delay) {
            frame::Decoder::default().feed(&chunk, &mut texts).unwrap();
        }
        texts
    }

    #[test]
    fn a_heartbeat_overtakes_requests_and_bulk() {
        let mut outbox = Outbox::default();
        outbox.push(START, Priority::Bulk, &framed("bulk"));
        outbox.push(START, Priority::Request, &framed("request"));
        outbox.push(START, Priority::Lease, &framed("heartbeat"));
        assert_eq!(pop_text(&mut outbox, START, Duration::ZERO), ["heartbeat", "request", "bulk"]);
        assert_eq!(outbox.bytes(), 0);
    }

    fn push_message(outbox: &mut Outbox, priority: Priority, text: &str) {
        let mut frame = Vec::new();
        assert!(frame::encode(&Frame::Message(text), &mut frame));
        assert!(outbox.push(START, priority, &frame));
    }

    /// The messages that so many chunks or parts complete.
    fn carry(outbox: &mut Outbox, far_end: &mut Assembly, count: usize) -> Vec<String> {
        let mut frames = Vec::new();
        for (_, chunk) in std::iter::from_fn(|| outbox.pop(START, Duration::ZERO)).take(count) {
            frame::Decoder::default().feed(&chunk, &mut frames).unwrap();
        }
        far_end.join(&mut frames, 0).unwrap();
        let text =
            |frame| if let Frame::Message(text) = frame { text } else { panic!("{frame:?}") };
        frames.into_iter().map(text).collect()
    }

    #[test]
    fn a_heartbeat_passes_large_frames_that_are_under_way() {
        let (mut outbox, mut far_end) = (Outbox::default(), Assembly::default());
        let (copy, entry) = ("copy".repeat(100_000), "entry".repeat(100_000));
        push_message(&mut outbox, Priority::Bulk, &copy);
        assert!(carry(&mut outbox, &mut far_end, 1).is_empty());
        for text in ["before", &entry, "after"] {
            push_message(&mut outbox, Priority::Request, text);
        }
        assert_eq!(carry(&mut outbox, &mut far_end, 2), ["before"]);
        push_message(&mut outbox, Priority::Lease, "heartbeat");
        assert!(carry(&mut outbox, &mut far_end, 100) == ["heartbeat", &entry, "after", &copy]);
        assert_eq!(outbox.bytes(), 0);
    }

    #[test]
    fn a_large_frame_that_is_begun_again_arrives_once_on_either_connection() {
        for is_same_connection in [true, false] {
            let (mut outbox, mut far_end) = (Outbox::default(), Assembly::default());
            let entry = "entry".repeat(100_000);
            push_message(&mut outbox, Priority::Request, "before");
            push_message(&mut outbox, Priority::Request, &entry);
            assert_eq!(carry(&mut outbox, &mut far_end, 3), ["before"]);
            outbox.rewind();
            if !is_same_connection {
                far_end = Assembly::default();
            }
            assert!(carry(&mut outbox, &mut far_end, 100) == [entry]);
        }
    }

    #[test]
    fn a_full_bulk_queue_sheds_only_bulk() {
        let (mut outbox, megabyte) = (Outbox::default(), "x".repeat(1 << 20));
        let taken =
            (0..100).filter(|_| outbox.push(START, Priority::Bulk, &framed(&megabyte))).count();
        assert_eq!(taken, 16);
        assert!(outbox.push(START, Priority::Lease, &framed("heartbeat")));
    }

    #[test]
    fn a_link_that_turns_fast_releases_what_it_held() {
        let mut outbox = Outbox::default();
        outbox.push(START, Priority::Request, &framed("held"));
        let now = START + Duration::from_millis(5);
        assert!(pop_text(&mut outbox, now, Duration::from_millis(100)).is_empty());
        assert_eq!(pop_text(&mut outbox, now, Duration::from_millis(1)), ["held"]);
    }
}
