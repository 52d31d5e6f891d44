//! The traffic of a flash on-sale.
//!
//! Objects are ranked by popularity. The busiest are the sales' seat maps, queues and chats, three
//! to a sale, and the long tail is carts. A cart is used from one site.

use fastrand::Rng;
use roost_check::{Call, Class};

use super::{Crowd, WRITE_SHARE, pick, zipf};
use crate::job::{Job, Object};
use crate::plan::Stream;
use crate::world::{Geography, Site};

const BUYERS: u64 = 40_000_000;
const HOLD_TTL_MS: u64 = 30_000;
const SEATS: u32 = 100_000;
const OBJECTS_PER_SALE: u32 = 60;
const SALE_CLASSES: [Class; 3] = [Class::SeatMap, Class::Queue, Class::Chat];
const BUSIEST: u32 = 10;
const BUSIEST_SALES: u32 = BUSIEST.div_ceil(SALE_CLASSES.len() as u32);

const CREATE_SHARE: f64 = 0.05 * WRITE_SHARE;
const BUSIEST_SHARE: f64 = 0.2;
/// Of new objects, those that are chat rooms with plain ids. The rest are carts with minted ids.
const PLAIN_SHARE: f64 = 0.2;
/// Of holds, those that race for seats that another buyer has just asked for.
const RACE_SHARE: f64 = 0.1;
/// Of granted holds. The rest are left to lapse.
const BUY_SHARE: f64 = 0.8;
const RELEASE_SHARE: f64 = 0.1;

pub struct Buyers {
    rate: f64,
    objects: u32,
    /// Sales and carts take their homes from here in turn.
    homes: Vec<Site>,
    /// By home.
    crowds: Vec<Crowd>,
    sales: Vec<Sale>,
    created: u32,
    posts: u64,
}

#[derive(Clone, Default)]
struct Sale {
    next_seat: u32,
    last_to_join: u64,
}

impl Buyers {
    pub fn new(map: &Geography, rate: f64, objects: u32, rng: &mut Rng) -> Self {
        let sales = (objects / OBJECTS_PER_SALE).max(BUSIEST_SALES);
        Self {
            rate,
            objects: objects.max(OBJECTS_PER_SALE),
            homes: map.homes(rng),
            crowds: map.sites().map(|home| Crowd::around(map, home)).collect(),
            sales: vec![Sale::default(); sales as usize],
            created: 0,
            posts: 0,
        }
    }

    /// The homes of the ten busiest objects, busiest first.
    pub fn busy_sites(&self) -> Vec<Site> {
        self.homes.iter().copied().take(BUSIEST_SALES as usize).collect()
    }

    pub fn busiest(&self) -> impl Iterator<Item = Object> {
        (0..BUSIEST).map(|rank| self.object(rank))
    }

    fn object(&self, rank: u32) -> Object {
        let home = |turn: u32| self.homes[turn as usize % self.homes.len()];
        match rank / 3 {
            sale if (sale as usize) < self.sales.len() => {
                Object::new(SALE_CLASSES[rank as usize % 3], 's', rank, home(sale))
            }
            _ => Object::new(Class::Cart, 'c', rank, home(rank)).minted(),
        }
    }

    /// A buyer who always enters at `site`.
    fn buyer_in(&self, site: Site, rng: &mut Rng) -> u64 {
        let sites = self.homes.len() as u64;
        rng.u64(1..BUYERS / sites) * sites + site as u64
    }

    fn create(&mut self, rng: &mut Rng) -> Job {
        let site = pick(&self.homes, rng);
        self.created += 1;
        if rng.f64() < PLAIN_SHARE {
            let post = self.post(self.buyer_in(site, rng));
            Job::new(site, Object::new(Class::Chat, 'n', self.created, site), post)
        } else {
            Job::new(site, Object::new(Class::Cart, 'n', self.created, site).minted(), add(rng))
        }
    }

    fn post(&mut self, user: u64) -> Call {
        self.posts += 1;
        Call::Post { user, text: self.posts }
    }

    fn sale(&mut self, object: Object) -> &mut Sale {
        &mut self.sales[object.number as usize / 3]
    }

    fn write(&mut self, site: Site, object: Object, rng: &mut Rng) -> Option<Job> {
        let buyer = self.buyer_in(site, rng);
        let call = match object.class {
            Class::SeatMap => return self.hold(site, object, buyer, rng),
            Class::Queue => {
                self.sale(object).last_to_join = buyer;
                Call::Join { buyer }
            }
            Class::Chat => self.post(buyer),
            _ => add(rng),
        };
        Some(Job::new(site, object, call))
    }

    fn hold(&mut self, site: Site, object: Object, buyer: u64, rng: &mut Rng) -> Option<Job> {
        // Some arrivals pass, to leave room for the purchases and releases that follow holds.
        let writes_per_hold = 1.0 + (1.0 - RACE_SHARE) * (BUY_SHARE + RELEASE_SHARE);
        if rng.f64() * writes_per_hold > 1.0 {
            return None;
        }
        let next = &mut self.sale(object).next_seat;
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

    fn read(&mut self, site: Site, object: Object, rng: &mut Rng) -> Job {
        let (call, snapshot_share) = match object.class {
            Class::SeatMap if rng.bool() => (Call::Counts, 0.9),
            Class::SeatMap => {
                (Call::Seat { seat: rng.u32(..=self.sale(object).next_seat) % SEATS }, 0.9)
            }
            Class::Queue => (Call::Position { buyer: self.sale(object).last_to_join }, 0.5),
            Class::Chat => (Call::Recent { limit: 5 }, 1.0),
            _ => (Call::Items, 0.0),
        };
        let job = Job::new(site, object, call);
        if rng.f64() < snapshot_share { job.snapshot() } else { job }
    }
}

fn add(rng: &mut Rng) -> Call {
    Call::Add { item: rng.u64(..4), qty: 1 }
}

impl Stream for Buyers {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        // The busiest come last, so that their activity is recent when the load begins.
        Box::new((0..self.objects).rev().map(|rank| {
            let object = self.object(rank);
            let call = match object.class {
                Class::SeatMap => Call::Create { seats: SEATS },
                Class::Queue => Call::Join { buyer: 0 },
                Class::Chat => Call::Post { user: 0, text: 0 },
                _ => Call::Add { item: 0, qty: 1 },
            };
            Job::new(object.home, object, call)
        }))
    }

    fn rate(&self, _at: f64) -> f64 {
        self.rate
    }

    fn next(&mut self, _at: f64, rng: &mut Rng) -> Option<Job> {
        let object = match rng.f64() {
            draw if draw < CREATE_SHARE => return Some(self.create(rng)),
            draw if draw < CREATE_SHARE + BUSIEST_SHARE => self.object(rng.u32(..BUSIEST)),
            _ => self.object(zipf(BUSIEST, self.objects, rng)),
        };
        let site = match object.class {
            Class::Cart => object.home,
            _ => self.crowds[object.home].site(rng),
        };
        if rng.f64() < (WRITE_SHARE - CREATE_SHARE) / (1.0 - CREATE_SHARE) {
            self.write(site, object, rng)
        } else {
            Some(self.read(site, object, rng))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::Schedule;

    /// Ten seconds at 20,000 requests/s, with the call that follows each hold that wins its race.
    fn requests(map: &Geography, seed: u64) -> Vec<Job> {
        let mut rng = Rng::with_seed(seed);
        let mut streams: [Box<dyn Stream>; 1] =
            [Box::new(Buyers::new(map, 20_000.0, 80_000, &mut rng))];
        let mut taken = foldhash::HashSet::default();
        let with_sequel = |(_, job): (f64, Job)| {
            let won = matches!(&job.call, Call::Hold { seats, .. }
                if seats.iter().all(|seat| taken.insert((job.object, *seat))));
            let sequel = job.then.clone().filter(|_| won).map(|call| Job { call, ..job.clone() });
            std::iter::once(job).chain(sequel)
        };
        Schedule::new(&mut streams, 0.0, 10.0, rng).flat_map(with_sequel).collect()
    }

    #[test]
    fn the_traffic_has_the_customers_shape() {
        let map = Geography::two_metros();
        let jobs = requests(&map, 1);
        let count =
            |test: &dyn Fn(&Job) -> bool| jobs.iter().filter(|job| test(job)).count() as f64;
        let about = |part: f64, whole: f64, share: f64| {
            assert!((part / whole / share - 1.0).abs() < 0.05, "{part} of {whole} is not {share}");
        };
        let (all, writes) = (jobs.len() as f64, count(&|job| !job.call.is_read_only()));
        let of_sale = |job: &Job| job.object.family == 's';
        about(all, 200_000.0, 1.0);
        about(writes, all, 0.25);
        about(count(&|job| job.object.family == 'n'), writes, 0.05);
        about(count(&|job| of_sale(job) && job.object.number < 10), all, 0.2);
        about(count(&|job| map.is_overseas(job.site, job.object.home)), count(&of_sale), 0.1);
        let ranked = |low| {
            count(&|job| job.object.family != 'n' && (low..low * 10).contains(&job.object.number))
        };
        about(ranked(100), ranked(1_000), 1.0);
    }

    #[test]
    fn one_seed_gives_every_generator_the_same_traffic() {
        let map = Geography::two_metros();
        let first = |seed| format!("{:?}", &requests(&map, seed)[..1_000]);
        assert_eq!(first(7), first(7));
        assert_ne!(first(7), first(8));
    }
}
