//! What a buyer asks of a seat map, a queue, a chat or a cart.

use fastrand::Rng;
use foldhash::HashMap;
use roost_check::{Call, Class};

use super::ranking::SALE_CLASSES;
use crate::job::{Job, Object};
use crate::world::Site;

const BUYERS: u64 = 40_000_000;
const HOLD_TTL_MS: u64 = 30_000;
const SEATS: u32 = 100_000;

/// Of holds, those that race for seats that another buyer has just asked for.
const RACE_SHARE: f64 = 0.1;
/// Of granted holds. The rest are left to lapse.
const BUY_SHARE: f64 = 0.8;
const RELEASE_SHARE: f64 = 0.1;

pub struct Calls {
    sites: u64,
    /// By the sale's number.
    progress: HashMap<u32, Progress>,
    posts: u64,
}

#[derive(Default)]
struct Progress {
    next_seat: u32,
    last_to_join: u64,
}

impl Calls {
    pub fn new(sites: usize) -> Self {
        Self { sites: sites as u64, progress: HashMap::default(), posts: 0 }
    }

    /// The write that makes the object before any buyer comes.
    pub fn create(site: Site, object: Object) -> Job {
        let call = match object.class {
            Class::SeatMap => Call::Create { seats: SEATS },
            Class::Queue => Call::Join { buyer: 0 },
            Class::Chat => Call::Post { user: 0, text: 0 },
            _ => Call::Add { item: 0, qty: 1 },
        };
        Job::new(site, object, call)
    }

    /// `None` lets the arrival pass.
    pub fn write(&mut self, site: Site, object: Object, rng: &mut Rng) -> Option<Job> {
        let buyer = self.buyer_in(site, rng);
        let call = match object.class {
            Class::SeatMap => return self.hold(site, object, buyer, rng),
            Class::Queue => {
                self.progress(object).last_to_join = buyer;
                Call::Join { buyer }
            }
            Class::Chat => {
                self.posts += 1;
                Call::Post { user: buyer, text: self.posts }
            }
            _ => add_to_cart(rng),
        };
        Some(Job::new(site, object, call))
    }

    pub fn read(&mut self, site: Site, object: Object, rng: &mut Rng) -> Job {
        let (call, snapshot_share) = match object.class {
            Class::SeatMap if rng.bool() => (Call::Counts, 0.9),
            Class::SeatMap => {
                (Call::Seat { seat: rng.u32(..=self.progress(object).next_seat) % SEATS }, 0.9)
            }
            Class::Queue => (Call::Position { buyer: self.progress(object).last_to_join }, 0.5),
            Class::Chat => (Call::Recent { limit: 5 }, 1.0),
            _ => (Call::Items, 0.0),
        };
        let job = Job::new(site, object, call);
        if rng.f64() < snapshot_share { job.snapshot() } else { job }
    }

    /// A buyer who always enters at `site`.
    fn buyer_in(&self, site: Site, rng: &mut Rng) -> u64 {
        rng.u64(1..BUYERS / self.sites) * self.sites + site as u64
    }

    fn progress(&mut self, object: Object) -> &mut Progress {
        self.progress.entry(object.number / SALE_CLASSES.len() as u32).or_default()
    }

    fn hold(&mut self, site: Site, object: Object, buyer: u64, rng: &mut Rng) -> Option<Job> {
        // Some arrivals pass, to leave room for the purchases and releases that follow holds.
        let writes_per_hold = 1.0 + (1.0 - RACE_SHARE) * (BUY_SHARE + RELEASE_SHARE);
        if rng.f64() * writes_per_hold > 1.0 {
            return None;
        }
        let next = &mut self.progress(object).next_seat;
        let seats: Vec<_> = if *next > 0 && rng.f64() < RACE_SHARE {
            vec![(*next - 1) % SEATS]
        } else {
            let first = std::mem::replace(next, *next + rng.u32(1..=2));
            (first..*next).map(|seat| seat % SEATS).collect()
        };
        let then = match rng.f64() {
            fate if fate < BUY_SHARE => Some(Call::Buy { buyer, seats: seats.clone() }),
            fate if fate < BUY_SHARE + RELEASE_SHARE => {
                Some(Call::Release { buyer, seats: seats.clone() })
            }
            _ => None,
        };
        Some(Job {
            then,
            ..Job::new(site, object, Call::Hold { buyer, seats, ttl_ms: HOLD_TTL_MS })
        })
    }
}

pub fn add_to_cart(rng: &mut Rng) -> Call {
    Call::Add { item: rng.u64(..4), qty: 1 }
}
