//! Tells a packet's first arrival from its repeats.

use std::collections::VecDeque;

use roost_types::wire::packet::StartId;

/// A packet that this many others have overtaken counts as lost.
const SPAN: u64 = 1024;
/// A relay may still hold packets that the peer sent before its last few restarts.
const STARTS: usize = 8;

/// The packets that have come from one peer.
#[derive(Default)]
pub(super) struct Arrived {
    windows: VecDeque<(StartId, SeenWindow)>,
}

#[derive(Default)]
struct SeenWindow {
    highest: u64,
    /// A ring of bits for the `SPAN` numbers up to `highest`.
    seen: [u64; SPAN as usize / 64],
}

impl Arrived {
    /// True at most once for each packet.
    pub fn admit(&mut self, start: StartId, seq: u64) -> bool {
        self.window(start).admit(seq)
    }

    pub fn highest(&mut self, start: StartId) -> u64 {
        self.window(start).highest
    }

    fn window(&mut self, start: StartId) -> &mut SeenWindow {
        let position = self.windows.iter().position(|&(known, _)| known == start);
        let position = position.unwrap_or_else(|| {
            self.windows.truncate(STARTS - 1);
            self.windows.push_front((start, SeenWindow::default()));
            0
        });
        &mut self.windows[position].1
    }
}

impl SeenWindow {
    fn admit(&mut self, seq: u64) -> bool {
        if self.highest.saturating_sub(seq) >= SPAN {
            return false;
        }
        for back in 0..seq.saturating_sub(self.highest).min(SPAN) {
            let (word, bit) = place(seq - back);
            self.seen[word] &= !bit;
        }
        self.highest = self.highest.max(seq);
        let (word, bit) = place(seq);
        let is_new = self.seen[word] & bit == 0;
        self.seen[word] |= bit;
        is_new
    }
}

fn place(seq: u64) -> (usize, u64) {
    ((seq % SPAN / 64) as usize, 1 << (seq % 64))
}

#[cfg(test)]
mod tests {
    use super::*;
    use roost_types::collections::Set;

    #[test]
    fn no_packet_is_admitted_twice_and_none_within_the_span_is_refused() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut arrived, mut admitted) = (Arrived::default(), Set::default());
        for step in 0..100_000 {
            let (start, seq) = (StartId(random.u64(..3)), step / 8 + random.u64(1..2 * SPAN));
            let is_recent = seq + SPAN > arrived.highest(start);
            let expected = is_recent && admitted.insert((start.0, seq));
            assert_eq!(arrived.admit(start, seq), expected, "packet {seq} at step {step}");
        }
    }
}
