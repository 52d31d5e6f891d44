//! Refuses at the door the calls that the core would shed, since those have cost ten times as much.
//!
//! A plain client does not hold back when it is refused, so the door does it for all of them.

use std::time::Duration;

use foldhash::HashMap;
use roost_core::time::Instant;
use roost_load::AdaptiveLimit;

const MAX_TARGETS: usize = 4096;
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Fewer refusals between two reviews cost little, and the core knows better whom to refuse.
const MANY_SHED: u32 = 32;

/// The hash of what makes calls fare alike: their object, method and rank, and any server that sends them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Target(pub u64);

#[derive(Default)]
pub struct Swamped {
    /// Each with how many calls were shed since the review. Empty unless some lately were.
    targets: HashMap<Target, (u32, AdaptiveLimit<Instant>)>,
    reviewed: Instant,
}

impl Swamped {
    pub fn admits(&mut self, now: Instant, target: Target) -> bool {
        if now - self.reviewed >= REVIEW_EVERY {
            self.reviewed = now;
            self.targets
                .retain(|_, (shed, limit)| std::mem::take(shed) > 0 && limit.is_in_force(now));
        }
        self.targets.get_mut(&target).is_none_or(|(_, limit)| limit.admits(now))
    }

    pub fn on_served(&mut self, target: Target) {
        self.targets.get_mut(&target).into_iter().for_each(|(_, limit)| limit.on_accepted());
    }

    pub fn on_shed(&mut self, now: Instant, target: Target) {
        if self.targets.len() >= MAX_TARGETS && !self.targets.contains_key(&target) {
            return;
        }
        let (shed, limit) = self.targets.entry(target).or_default();
        *shed += 1;
        if *shed >= MANY_SHED {
            limit.on_refused(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOT: Target = Target(1);

    fn admitted(swamped: &mut Swamped, now: Instant, target: Target) -> usize {
        (0..1000).filter(|_| swamped.admits(now, target)).count()
    }

    #[test]
    fn a_swamped_object_gets_little_more_than_it_serves_and_its_neighbour_gets_all() {
        let (mut swamped, now) = (Swamped::default(), Instant(0));
        (1..MANY_SHED).for_each(|_| swamped.on_shed(now, HOT));
        assert_eq!(admitted(&mut swamped, now, HOT), 1000);
        swamped.on_shed(now, HOT);
        (0..101).for_each(|_| swamped.on_served(HOT));

        assert_eq!(admitted(&mut swamped, now, HOT), 111);
        assert_eq!(admitted(&mut swamped, now, Target(2)), 1000);
        assert_eq!(admitted(&mut swamped, now + REVIEW_EVERY, HOT), 1000);
        assert!(swamped.targets.is_empty());
    }
}
