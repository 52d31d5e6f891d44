//! Tells a parcel's first arrival from its repeats.

use std::collections::VecDeque;

use roost_types::wire::packet::Epoch;

/// A parcel that this many others have overtaken counts as lost.
const SPAN: u64 = 1024;
/// A relay may still hold parcels that the peer sent before its last few restarts.
const EPOCHS: usize = 8;

/// The parcels that have come from one peer.
#[derive(Default)]
pub(super) struct Arrived {
    windows: VecDeque<(Epoch, Window)>,
}

#[derive(Default)]
struct Window {
    highest: u64,
    /// A ring of bits for the `SPAN` numbers up to `highest`.
    seen: [u64; SPAN as usize / 64],
}

impl Arrived {
    /// True at most once for each parcel.
    pub fn admit(&mut self, epoch: Epoch, seq: u64) -> bool {
        self.window(epoch).admit(seq)
    }

    pub fn highest(&mut self, epoch: Epoch) -> u64 {
        self.window(epoch).highest
    }

    fn window(&mut self, epoch: Epoch) -> &mut Window {
        let position = self.windows.iter().position(|&(known, _)| known == epoch);
        let position = position.unwrap_or_else(|| {
            self.windows.truncate(EPOCHS - 1);
            self.windows.push_front((epoch, Window::default()));
            0
        });
        &mut self.windows[position].1
    }
}

impl Window {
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
    fn no_parcel_is_admitted_twice_and_none_within_the_span_is_refused() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut arrived, mut admitted) = (Arrived::default(), Set::default());
        for step in 0..100_000 {
            let (epoch, seq) = (Epoch(random.u64(..3)), step / 8 + random.u64(1..2 * SPAN));
            let is_recent = seq + SPAN > arrived.highest(epoch);
            let expected = is_recent && admitted.insert((epoch.0, seq));
            assert_eq!(arrived.admit(epoch, seq), expected, "parcel {seq} at step {step}");
        }
    }
}
