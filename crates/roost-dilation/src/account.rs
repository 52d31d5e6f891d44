//! What one thread has done, and how faithfully it was emulated.

use std::ops::{Add, Sub};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU8, AtomicU32};

use crate::Nanos;

macro_rules! totals {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Only its own thread writes to it.
        #[repr(C, align(128))]
        pub struct Account {
            pid: AtomicU32,
            tid: AtomicU32,
            name: [AtomicU8; 16],
            $($(#[$doc])* pub $name: Counter,)*
        }

        /// A reading of an [`Account`], or a sum or difference of readings.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Totals {
            $(pub $name: i64,)*
        }

        impl Account {
            pub fn totals(&self) -> Totals {
                Totals { $($name: self.$name.get(),)* }
            }
        }

        impl Add for Totals {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                Self { $($name: self.$name + other.$name,)* }
            }
        }

        impl Sub for Totals {
            type Output = Self;
            fn sub(self, other: Self) -> Self {
                Self { $($name: self.$name - other.$name,)* }
            }
        }
    };
}

totals! {
    /// Its emulated processor time.
    charged,
    /// The part of that which ran far ahead of the clock, since the thread made no call that could
    /// pace it. Other threads may have seen its results too early.
    unpaced,
    /// Time for which it had work, and its shared host gave it no core.
    withheld,
    /// Time in waits for other threads. For an event loop, those are waits for a lock.
    parked,
    /// Time that it could not make up after waiting for a real core.
    lost,
    /// Sleeps and waits that ran to their end.
    timed_wakes,
    /// By how much those overran, in all.
    late,
    /// How often it was woken from being idle.
    wakes,
    socket_writes,
    bytes_sent,
    bytes_received,
}

#[repr(transparent)]
pub struct Counter(AtomicI64);

impl Counter {
    pub fn get(&self) -> i64 {
        self.0.load(Relaxed)
    }

    /// There is one writer, so this needs no locked instruction.
    pub fn add(&self, amount: i64) {
        self.0.store(self.get() + amount, Relaxed);
    }
}

impl Account {
    pub(crate) fn label(&self, pid: u32, tid: u32, name: [u8; 16]) {
        self.name.iter().zip(name).for_each(|(shared, byte)| shared.store(byte, Relaxed));
        self.tid.store(tid, Relaxed);
        self.pid.store(pid, Relaxed);
    }

    pub fn pid(&self) -> u32 {
        self.pid.load(Relaxed)
    }

    pub fn tid(&self) -> u32 {
        self.tid.load(Relaxed)
    }

    /// The thread's name when it first read the clock or waited.
    pub fn name(&self) -> String {
        let bytes = self.raw_name().into_iter().take_while(|&byte| byte != 0);
        String::from_utf8_lossy(&bytes.collect::<Vec<_>>()).into_owned()
    }

    pub fn raw_name(&self) -> [u8; 16] {
        self.name.each_ref().map(|it| it.load(Relaxed))
    }
}

impl Totals {
    /// How late a sleep or a wait ended, on average.
    pub fn lateness(self) -> Nanos {
        self.late / self.timed_wakes.max(1)
    }

    /// Of the time for which it wanted to run.
    pub fn withheld_share(self) -> f64 {
        self.withheld as f64 / (self.withheld + self.charged).max(1) as f64
    }

    pub fn lost_share(self) -> f64 {
        self.lost as f64 / self.charged.max(1) as f64
    }
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Self::add)
    }
}
