//! Machines whose hosts serve others too, and so withhold processor time from them.
//!
//! journal/shared-hosts.md has the figures that these constants are fitted to.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64, AtomicUsize};

use fastrand::Rng;

use crate::{MICRO, MILLI, Nanos, SECOND, SYNC, WAKE_UP};

const MOST_MACHINES: usize = 1 << 16;

/// Short slices are the commoner: a length's likelihood falls with its fourth power.
const SHORTEST_SLICE: f64 = 5.0 * MILLI as f64;
const LONGEST_SLICE: f64 = 30.0 * MILLI as f64;

/// A host is busy in spells. At any time one in so many withholds two thirds, and all together a third.
const ONE_BUSY_IN: u32 = 6;
const SPELL: Nanos = 4 * SECOND;
const BUSY_SHARE: f64 = 2.0 / 3.0;
const LEAST_SHARE: f64 = 0.12;
const MOST_SHARE: f64 = 0.30;

/// What a machine adds to the work that is measured.
#[derive(Clone, Copy)]
pub struct Prices {
    /// How long an idle thread takes to wake.
    pub wake_up: Nanos,
    /// How long a durable write or a sync takes.
    pub sync: Nanos,
    /// Processor time, beyond what each takes on this machine.
    pub work_to_wake: Nanos,
    pub work_to_send: Nanos,
}

impl Prices {
    pub const OWN_HOST: Self =
        Self { wake_up: WAKE_UP, sync: SYNC, work_to_wake: 0, work_to_send: 0 };
    pub const SHARED_HOST: Self = Self {
        wake_up: 4 * WAKE_UP,
        sync: 2 * SYNC,
        work_to_wake: 10 * MICRO,
        work_to_send: 20 * MICRO,
    };
}

#[derive(Clone, Copy)]
pub struct Host {
    seed: u64,
}

impl Host {
    pub fn draw_all(seed: u64, machines: usize) -> Vec<Self> {
        let mut rng = Rng::with_seed(seed);
        Vec::from_iter((0..machines).map(|_| Self { seed: rng.u64(..) }))
    }

    /// The share that it withholds, of the time for which a thread wants to run, at this `age` of the load.
    pub fn share_at(self, age: Nanos) -> f64 {
        let mut rng = Rng::with_seed(self.seed);
        let usual = LEAST_SHARE + rng.f64() * (MOST_SHARE - LEAST_SHARE);
        let spell = (age + rng.i64(0..SPELL)) / SPELL;
        let is_busy = Rng::with_seed(rng.u64(..) ^ spell as u64).u32(..ONE_BUSY_IN) == 0;
        if is_busy { BUSY_SHARE } else { usual }
    }

    /// Each `thread` of a machine loses its time at other moments.
    pub fn withholding(self, thread: u64) -> Withholding {
        let mut withholding =
            Withholding { host: self, rng: Rng::with_seed(self.seed ^ thread), run_left: 0 };
        // It is somewhere in a run already.
        withholding.run_left = (withholding.draw_run(0) as f64 * withholding.rng.f64()) as Nanos;
        withholding
    }
}

/// When one thread loses its core. Only work brings that nearer, so an idle thread loses nothing.
pub struct Withholding {
    host: Host,
    rng: Rng,
    run_left: Nanos,
}

impl Withholding {
    /// The time that is withheld while the thread does so much `work`, at this `age` of the load.
    pub fn during(&mut self, work: Nanos, age: Nanos) -> Nanos {
        let mut withheld = 0;
        self.run_left -= work;
        while self.run_left < 0 {
            let cube = LONGEST_SLICE.powi(-3) + self.rng.f64() * spread(-3);
            withheld += cube.cbrt().recip() as Nanos;
            self.run_left += self.draw_run(age);
        }
        withheld
    }

    fn draw_run(&mut self, age: Nanos) -> Nanos {
        let (share, mean_slice) = (self.host.share_at(age), 1.5 * spread(-2) / spread(-3));
        ((0.5 + self.rng.f64()) * mean_slice * (1.0 - share) / share) as Nanos
    }
}

fn spread(power: i32) -> f64 {
    SHORTEST_SLICE.powi(power) - LONGEST_SLICE.powi(power)
}

/// Which processes run on shared hosts.
#[repr(C)]
pub struct SharedHosts {
    count: AtomicUsize,
    since: AtomicI64,
    machines: [Machine; MOST_MACHINES],
}

#[repr(C)]
struct Machine {
    pid: AtomicU32,
    seed: AtomicU64,
}

impl SharedHosts {
    /// Once in a run, since a thread keeps the host that it has found.
    pub fn impose(&self, since: Nanos, hosts: impl Iterator<Item = (u32, Host)>) {
        let mut count = 0;
        for (machine, (pid, host)) in self.machines.iter().zip(hosts) {
            machine.pid.store(pid, Relaxed);
            machine.seed.store(host.seed, Relaxed);
            count += 1;
        }
        self.since.store(since, Relaxed);
        self.count.store(count, Release);
    }

    pub fn lift(&self) {
        self.count.store(0, Release);
    }

    pub fn are_imposed(&self) -> bool {
        self.count.load(Acquire) > 0
    }

    pub fn age_at(&self, time: Nanos) -> Nanos {
        (time - self.since.load(Relaxed)).max(0)
    }

    pub fn of(&self, pid: u32) -> Option<Host> {
        let mut machines = self.machines.iter().take(self.count.load(Acquire));
        let Machine { seed, .. } = machines.find(|it| it.pid.load(Relaxed) == pid)?;
        Some(Host { seed: seed.load(Relaxed) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slices(host: Host, thread: u64) -> Vec<Nanos> {
        let mut withholding = host.withholding(thread);
        let withheld = (0..200_000).map(|_| withholding.during(100 * MICRO, 0));
        withheld.filter(|&it| it > 0).collect()
    }

    #[test]
    fn a_few_hosts_at_a_time_withhold_two_thirds_and_all_together_a_third() {
        let hosts = Host::draw_all(1, 2400);
        let busy_at = |age| Vec::from_iter(hosts.iter().map(|it| it.share_at(age) > 0.6));
        assert!((350..450).contains(&busy_at(0).iter().filter(|&&it| it).count()));
        assert!(busy_at(0) != busy_at(SPELL));
        let wanted = hosts.iter().map(|it| 1.0 / (1.0 - it.share_at(0))).sum::<f64>();
        assert!((0.3..0.38).contains(&(1.0 - 2400.0 / wanted)));
    }

    #[test]
    fn a_thread_loses_its_hosts_share_in_slices_that_the_seed_fixes() {
        for host in Host::draw_all(1, 12) {
            let lost = slices(host, 1);
            assert!(lost == slices(host, 1) && lost != slices(host, 2));
            assert!(lost.iter().all(|it| (5 * MILLI..=30 * MILLI).contains(it)));
            let withheld = lost.iter().sum::<Nanos>() as f64;
            assert!((withheld / (withheld + 20e9) - host.share_at(0)).abs() < 0.02);
        }
    }
}
