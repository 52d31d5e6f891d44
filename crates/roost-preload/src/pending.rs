//! What the kernel would do for a thread at a later time, and cannot, since its clock is real.
//!
//! The thread that asked does it itself, at its first call after that time. It never waits past it.

use std::ffi::c_int;

use roost_dilation::Nanos;

use crate::kernel::{self, NEVER};
use crate::ring;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// The timer with this descriptor rings.
    Timer(c_int),
    /// The oldest durable write of this `io_uring` ends.
    Write(c_int),
}

/// It has a fixed size, so that it needs no destructor and outlives the thread's other locals.
pub struct Pending {
    events: [(Nanos, Event); 32],
    count: usize,
}

impl Pending {
    pub const NONE: Self = Self { events: [(NEVER, Event::Timer(0)); _], count: 0 };

    pub fn add(&mut self, due: Nanos, event: Event) {
        let Some(place) = self.events.get_mut(self.count) else {
            kernel::refuse("so many timers and durable writes on one thread")
        };
        *place = (due, event);
        self.count += 1;
    }

    pub fn cancel(&mut self, event: Event) {
        self.take(|&(_, it)| it == event);
    }

    pub fn count_of(&self, event: Event) -> usize {
        self.events[..self.count].iter().filter(|(_, it)| *it == event).count()
    }

    pub fn next_due(&self) -> Nanos {
        self.events[..self.count].iter().map(|&(due, _)| due).min().unwrap_or(NEVER)
    }

    pub fn fire_until(&mut self, now: Nanos) {
        while let Some(event) = self.take(|&(due, _)| due <= now) {
            match event {
                Event::Timer(fd) => kernel::ring_eventfd(fd),
                Event::Write(fd) => ring::complete_oldest(fd),
            }
        }
    }

    fn take(&mut self, is_wanted: impl Fn(&(Nanos, Event)) -> bool) -> Option<Event> {
        let at = self.events[..self.count].iter().position(is_wanted)?;
        self.count -= 1;
        self.events.swap(at, self.count);
        Some(self.events[self.count].1)
    }
}
