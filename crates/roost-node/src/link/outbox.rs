//! What waits to go to one peer: a bounded queue for each priority.
//!
//! The queues are also the emulator's delay line. They note when a message was sent, not when it
//! is due, so a change of delay applies at once to all that is waiting.

use std::collections::VecDeque;
use std::time::Duration;

use roost_core::io::Priority;
use roost_core::time::Instant;

/// By priority. A queue under its bound takes one more message, of any size.
const QUEUE_BYTES: [usize; 3] = [4 << 20, 32 << 20, 16 << 20];
/// A higher priority can overtake between chunks.
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox([Queue; 3]);

#[derive(Default)]
struct Queue {
    /// Whole frames, oldest first.
    chunks: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
}

impl Outbox {
    /// Returns false if the frame was dropped.
    pub fn push(&mut self, now: Instant, priority: Priority, frame: &[u8]) -> bool {
        let queue = &mut self.0[priority as usize];
        if queue.bytes >= QUEUE_BYTES[priority as usize] {
            return false;
        }
        match queue.chunks.back_mut() {
            Some((sent, chunk)) if *sent == now && chunk.len() < CHUNK_BYTES => {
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

    /// The most urgent chunk that has waited for `delay` by `now`, and when it was sent.
    pub fn pop(&mut self, now: Instant, delay: Duration) -> Option<(Instant, Vec<u8>)> {
        self.0.iter_mut().find_map(|queue| {
            let (sent, chunk) = queue.chunks.pop_front_if(|(sent, _)| *sent + delay <= now)?;
            queue.bytes -= chunk.len();
            Some((sent, chunk))
        })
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
    use crate::connection::frame;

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
