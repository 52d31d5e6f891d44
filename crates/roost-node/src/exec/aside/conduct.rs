//! Decides whether a method is slow enough for threads of its own.
//!
//! A turn there costs a hundred times what a quick one does, so a hot method that is set aside by
//! mistake refuses most of its calls. One slow turn is therefore never enough: to its thread, a pause
//! of the machine looks the same.

use std::time::Duration;

use roost_core::time::Instant;

/// A slow turn is forgotten after this many others. They are counted and not timed, since a method
/// that is always slow may be called rarely.
const FORGOTTEN_AFTER_TURNS: u32 = 5000;
/// One quick turn does not show that a method has recovered: the next caller's may be slow again.
const WELL_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Conduct {
    is_set_aside: bool,
    /// Until its last slow turn is forgotten.
    turns_left: u32,
    last_slow: Option<Instant>,
}

impl Conduct {
    pub fn is_set_aside(&self) -> bool {
        self.is_set_aside
    }

    pub fn is_forgotten(&self) -> bool {
        !self.is_set_aside && self.turns_left == 0
    }

    /// A turn begins on a shared thread.
    pub fn on_turn(&mut self) {
        self.turns_left = self.turns_left.saturating_sub(1);
    }

    /// A turn has held up a thread while another still does. They may never end to be judged.
    pub fn on_stuck_twice(&mut self) {
        self.is_set_aside = true;
    }

    /// A turn that held up a shared thread, or ran on one of the method's, has proved slow.
    pub fn on_slow_turn(&mut self, now: Instant) {
        self.is_set_aside |= self.turns_left > 0;
        (self.turns_left, self.last_slow) = (FORGOTTEN_AFTER_TURNS, Some(now));
    }

    /// Such a turn has proved quick, and no other is stuck.
    pub fn on_quick_turn(&mut self, now: Instant) {
        self.is_set_aside &= self.last_slow.is_some_and(|at| now - at < WELL_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_hot_method_that_meets_a_pause_every_second_is_never_set_aside() {
        let mut conduct = Conduct::default();
        for second in 0..10 {
            (0..10_000).for_each(|_| conduct.on_turn());
            conduct.on_slow_turn(at(second * 1000));
            assert!(!conduct.is_set_aside());
        }
    }

    #[test]
    fn a_method_that_is_slow_twice_is_set_aside_however_rarely_it_is_called() {
        let mut conduct = Conduct::default();
        conduct.on_slow_turn(at(0));
        conduct.on_turn();
        conduct.on_slow_turn(at(60_000));
        conduct.on_quick_turn(at(60_999));
        assert!(conduct.is_set_aside());
        conduct.on_quick_turn(at(61_000));
        assert!(!conduct.is_set_aside());
    }

    #[test]
    fn two_threads_that_were_only_starved_free_their_method_as_they_return() {
        let mut conduct = Conduct::default();
        conduct.on_stuck_twice();
        assert!(conduct.is_set_aside());
        conduct.on_quick_turn(at(50));
        assert!(!conduct.is_set_aside());
    }
}
