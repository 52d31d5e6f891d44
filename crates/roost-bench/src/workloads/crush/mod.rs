//! A crowd that never holds back rushes one sale for the middle third of the run, while buyers who
//! already hold seats check out.

mod payers;

use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use fastrand::Rng;
use roost_check::{Call, Class};

use self::payers::{Order, Payers};
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::faults::Moves;
use crate::job::{Job, Object};
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::Site;

const CALM_RATE: f64 = 1_000.0;
const SEATS: u32 = 100_000_000;
/// A later answer is of no use to a buyer.
const USEFUL_MS: f64 = 1_000.0;
/// A second is normal if all its calls are answered, and their p99 is within this factor of the worst
/// before the surge, or under the floor.
const NORMAL_FACTOR: f64 = 2.0;
const NORMAL_FLOOR_MS: f64 = 50.0;

#[derive(Debug, clap::Args)]
pub struct Crush {
    /// Holds and joins a second during the surge. None is retried
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    surge_rate: u32,
    /// Checkouts a second during the surge, each by a buyer who holds a seat
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    payers: u32,
    /// What they pay with, if the nodes have a payment server. Without it, the seats are given away
    #[arg(long)]
    card: Option<String>,
}

impl Workload for Crush {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let third = brief.seconds as usize / 3;
        ensure!(third > 2, "a crowd needs at least 9 seconds");
        let (map, surge) = (&brief.world.map, third..2 * third);
        let home = map.homes(&mut brief.rng)[0];
        // With the hall's id, the queue would guard the hall.
        let [hall, queue] = [(Class::SeatMap, 0), (Class::Queue, 1)]
            .map(|(class, number)| Object::new(class, 'c', number, home).minted());
        let rates = [brief.asked_rate.unwrap_or(CALM_RATE), self.surge_rate.into()];
        let sites = Vec::from_iter(map.sites());
        let rush = Rush { hall, queue, sites, rates, surge: surge.clone(), arrivals: 0 };
        let orders = Arc::default();
        let payers = Payers {
            // The checker accounts for every version of the crowd's hall, so they have one beside it.
            hall: Object { family: 'p', ..hall },
            per_second: self.payers,
            card: self.card.clone(),
            // The last have a second in which to be served.
            seconds: surge.start..surge.end - 1,
            orders: Arc::clone(&orders),
        };
        Ok(Plan { fresh_keys: true, retries: false, holds_back: false, ..Plan::of(rush) }
            .with_script(Moves::pin_at_home([hall, queue]))
            .with_script(payers)
            .with_study(Judge { surge, orders, useful: 0 }))
    }
}

struct Rush {
    hall: Object,
    queue: Object,
    sites: Vec<Site>,
    /// In the calm, and in the surge.
    rates: [f64; 2],
    surge: Range<usize>,
    arrivals: u64,
}

impl Stream for Rush {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        let calls =
            [(self.hall, Call::Create { seats: SEATS }), (self.queue, Call::Join { buyer: 0 })];
        Box::new(calls.into_iter().map(|(object, call)| Job::new(object.home, object, call)))
    }

    fn rate(&self, at: f64) -> f64 {
        self.rates[usize::from(self.surge.contains(&(at as usize)))]
    }

    fn next(&mut self, _: f64, rng: &mut Rng) -> Option<Job> {
        self.arrivals += 1;
        let (site, buyer) = (*rng.choice(&self.sites)?, self.arrivals);
        let seats = vec![(buyer % u64::from(SEATS)) as u32];
        Some(match rng.bool() {
            true => Job::new(site, self.hall, Call::Hold { buyer, seats, ttl_ms: 86_400_000 }),
            false => Job::new(site, self.queue, Call::Join { buyer }),
        })
    }
}

struct Judge {
    surge: Range<usize>,
    orders: Arc<Mutex<Vec<Order>>>,
    /// Of the calls that were due in the surge.
    useful: u64,
}

impl Study for Judge {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let useful = history.measured().filter(|(sample, _)| {
            let second = history.window.second_of(sample.due) as usize;
            self.surge.contains(&second) && sample.latency_ms() <= USEFUL_MS
        });
        self.useful += useful.count() as u64;
        None
    }

    fn conclude(&self, evidence: &Evidence<'_>) -> Findings {
        let (seconds, orders) = (&evidence.figures.seconds, self.orders.lock().expect("no panic"));
        let worst_before =
            seconds[..self.surge.start].iter().map(|it| it.p99_ms).fold(0.0, f64::max);
        let normal = NORMAL_FLOOR_MS.max(NORMAL_FACTOR * worst_before);
        let mut after = seconds[self.surge.end..].iter();
        let last_odd = after.rposition(|it| it.max_ms.is_infinite() || it.p99_ms > normal);
        let percent = |test: &dyn Fn(&Order) -> bool| {
            100.0 * orders.iter().filter(|it| test(it)).count() as f64 / orders.len().max(1) as f64
        };
        let mut waits = Latencies::default();
        orders.iter().for_each(|order| waits.add(order.got_in_ms));
        let findings = [
            ("useful answers/s in the surge", self.useful as f64 / self.surge.len() as f64),
            ("% of payers in within 1 s", percent(&|it| it.got_in_ms <= USEFUL_MS)),
            ("% of payers sold in the surge", percent(&|it| it.sold_at < self.surge.end as f64)),
            ("payers' p50 ms", waits.quantile_ms(0.5)),
            ("payers' p99 ms", waits.quantile_ms(0.99)),
            ("seconds until normal", last_odd.map_or(0.0, |it| it as f64 + 1.0)),
        ];
        findings.into_iter().map(|(name, figure)| (name.to_owned(), figure)).collect()
    }
}
