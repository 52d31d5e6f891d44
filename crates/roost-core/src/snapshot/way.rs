//! Whether a stream's batch goes by its distributor, or straight to its holder.
//!
//! A distributor saves packets, but all bytes cross twice. So batches that fill packets of their own
//! do without it.

use std::time::Duration;

use roost_types::time::Instant;

use super::bundles::DISTRIBUTE_EVERY;

const HEAVY_BYTES: usize = 1024;
/// For a few beats after a heavy batch, light ones take its way too.
const HEAVY_FOR: Duration = Duration::from_secs(2);
/// How much longer the way by a distributor may be, within one region.
const DETOUR: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Way {
    heavy_until: Instant,
    /// Until then a direct batch could pass an earlier one, which the holder would take for a loss.
    clear_at: Instant,
}

impl Way {
    /// Called once for each batch, in order.
    pub fn is_direct(&mut self, now: Instant, bytes: usize, is_urgent: bool) -> bool {
        if bytes >= HEAVY_BYTES {
            self.heavy_until = now + HEAVY_FOR;
        }
        let is_direct = (self.clear_at..self.heavy_until).contains(&now);
        if !is_direct {
            // An urgent batch takes along those that its distributor holds.
            self.clear_at =
                now + DETOUR + if is_urgent { Duration::ZERO } else { DISTRIBUTE_EVERY };
        }
        is_direct
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_stream_goes_direct_once_no_batch_can_be_passed_and_until_it_is_light_again() {
        let mut way = Way::default();
        let batches = [
            (0, 100, false),
            (100, 5000, true),
            (110, 5000, true),
            (160, 100, true),
            (700, 100, false),
            (2800, 100, false),
        ];
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let direct = batches.map(|(ms, bytes, is_urgent)| way.is_direct(at(ms), bytes, is_urgent));
        assert_eq!(direct, [false, false, false, true, true, false]);
    }
}
