//! What each thread that runs turns is running, for the watchdog to see.
//!
//! A seat has a lock of its own, and a *pass* that the watchdog takes away at each tick. While it has one,
//! its thread begins and ends turns without any lock that another such thread takes.

use parking_lot::{Mutex, MutexGuard};

use crate::aside::Running;

/// For sixteen shard threads, the driver and the watches, with room to spare.
const MAX_SEATS: usize = 24;

/// A class and one of its methods.
pub type Method = (&'static str, &'static str);

/// The place of a thread that the watchdog replaces if a turn holds it up.
#[derive(Clone, Copy)]
pub struct Seat(pub usize);

#[derive(Default)]
pub struct Seats([SeatLock; MAX_SEATS]);

/// No two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct SeatLock(Mutex<SeatState>);

#[derive(Default)]
pub struct SeatState {
    pub running: Option<(Method, Running)>,
    /// How many turns have begun here.
    pub begun: u64,
    /// The methods that the pass does not cover.
    pub pass: Option<Vec<Method>>,
}

/// Names the `nth` turn of a seat, or of those that began at none.
pub fn turn_id(seat: Option<Seat>, nth: u64) -> u64 {
    nth << u8::BITS | seat.map_or(MAX_SEATS, |it| it.0) as u64
}

impl Seats {
    pub fn lock(&self, seat: Seat) -> MutexGuard<'_, SeatState> {
        self.0[seat.0].0.lock()
    }

    /// Locks one at a time.
    pub fn each(&self) -> impl Iterator<Item = MutexGuard<'_, SeatState>> {
        self.0.iter().map(|seat| seat.0.lock())
    }

    pub fn begun(&self) -> [u64; MAX_SEATS] {
        self.0.each_ref().map(|seat| seat.0.lock().begun)
    }
}

impl SeatState {
    pub fn has_pass_for(&self, method: Method) -> bool {
        self.pass.as_ref().is_some_and(|uncovered| !uncovered.contains(&method))
    }
}
