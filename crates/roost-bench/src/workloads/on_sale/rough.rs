//! The rough on-sale's traffic. Every id is plain, homes are in metros of any size, and buyers are
//! at every distance.
//!
//! Sales open all through the run. Each is set up from an office that may be anywhere, and then
//! takes over the ranks of a sale that has ended, with a rush on top.

use std::collections::VecDeque;
use std::ops::Range;

use fastrand::Rng;
use roost_check::{Call, Class};

use super::Buyers;
use super::calls::Calls;
use super::ranking::{BUSIEST, BUSIEST_SALES, BUSIEST_SHARE, Ranking, SALE_CLASSES};
use super::visitors::{self, Visitors};
use crate::job::{Job, Object};
use crate::plan::Stream;
use crate::workloads::{Crowd, WRITE_SHARE};
use crate::world::{Geography, Site, pick};

/// The mean life of a sale, which sets how many open in a run. One of the busiest always does.
const SALE_SECONDS: f64 = 3_000.0;
/// How long before it opens a sale is set up.
const NOTICE_SECONDS: Range<f64> = 1.0..15.0;
const RUSH_SECONDS: f64 = 5.0;
/// Of all requests, those that the sales in their rush take beyond their ranks'.
const RUSH_SHARE: f64 = 0.03;
/// Of requests for a cart that is not new, those that enter at another site of its metro.
const ROAMING_SHARE: f64 = 0.05;

pub struct RoughBuyers {
    rate: f64,
    ranking: Ranking,
    /// Carts take their homes from here in turn.
    homes: Vec<Site>,
    /// By home.
    crowds: Vec<Crowd>,
    /// Those that are open, by popularity.
    sales: Vec<Sale>,
    /// What is still to happen, last first.
    timeline: Vec<(f64, Step)>,
    /// Sales in their rush, each with its end, oldest first.
    rushes: VecDeque<(f64, Sale)>,
    visitors: Visitors,
    calls: Calls,
}

#[derive(Clone, Copy)]
struct Sale {
    number: u32,
    home: Site,
}

enum Step {
    Send(Job),
    Open { sale: Sale, in_place_of: usize },
}

impl Sale {
    fn object(self, class: Class) -> Object {
        let part = SALE_CLASSES.iter().position(|it| *it == class).expect("a sale's class");
        Object::new(class, 's', self.number * SALE_CLASSES.len() as u32 + part as u32, self.home)
    }
}

impl RoughBuyers {
    pub fn new(map: &Geography, rate: f64, ranking: Ranking, seconds: f64, rng: &mut Rng) -> Self {
        let mut homes: Vec<_> = map.sites().collect();
        rng.shuffle(&mut homes);
        let sale = |number| Sale { number, home: homes[number as usize % homes.len()] };
        Self {
            rate,
            ranking,
            crowds: map.sites().map(|home| Crowd::at_every_distance(map, home)).collect(),
            sales: (0..ranking.sales).map(sale).collect(),
            timeline: openings(map, ranking, seconds, rng),
            rushes: VecDeque::new(),
            visitors: Visitors::new(map.sites().len()),
            calls: Calls::new(map.sites().len()),
            homes,
        }
    }

    fn object(&self, rank: u32) -> Object {
        match self.ranking.in_sale(rank) {
            Some((sale, class)) => self.sales[sale as usize].object(class),
            None => {
                Object::new(Class::Cart, 'c', rank, self.homes[rank as usize % self.homes.len()])
            }
        }
    }

    /// Opens the sales that are due, and stops at an office's request.
    fn run_due_steps(&mut self, at: f64) -> Option<Job> {
        while self.rushes.pop_front_if(|(ends, _)| *ends <= at).is_some() {}
        while let Some((_, step)) = self.timeline.pop_if(|(due, _)| *due <= at) {
            match step {
                Step::Send(job) => return Some(job),
                Step::Open { sale, in_place_of } => {
                    self.sales[in_place_of] = sale;
                    self.rushes.push_back((at + RUSH_SECONDS, sale));
                }
            }
        }
        None
    }
}

/// The steps of every sale that opens in the run, last first.
fn openings(map: &Geography, ranking: Ranking, seconds: f64, rng: &mut Rng) -> Vec<(f64, Step)> {
    let count = (f64::from(ranking.sales) * seconds / SALE_SECONDS).ceil() as u32;
    let mut steps = Vec::new();
    for nth in 0..=count {
        let sale = Sale { number: ranking.sales + nth, home: rng.usize(map.sites()) };
        let in_place_of = rng.u32(..if nth == 0 { BUSIEST_SALES } else { ranking.sales }) as usize;
        let opens = rng.f64() * seconds;
        let notice = NOTICE_SECONDS.start + rng.f64() * (NOTICE_SECONDS.end - NOTICE_SECONDS.start);
        let office = pick(map.overseas(sale.home), rng);
        // The chat is left to the first buyer, and so is the queue of every second sale.
        let hall = Calls::create(office, sale.object(Class::SeatMap));
        let queue = Job::new(office, sale.object(Class::Queue), Call::Admit { count: 0 });
        let jobs = [hall, queue].into_iter().take(1 + nth as usize % 2);
        steps.extend(jobs.map(|job| (opens - notice, Step::Send(job))));
        steps.push((opens, Step::Open { sale, in_place_of }));
    }
    steps.sort_by(|a, b| b.0.total_cmp(&a.0));
    steps
}

impl From<RoughBuyers> for Buyers {
    fn from(buyers: RoughBuyers) -> Self {
        let busiest = BUSIEST.map(|rank| buyers.object(rank)).collect();
        Self { busiest, stream: Box::new(buyers) }
    }
}

impl Stream for RoughBuyers {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        // These have been in use for a while, so each is somewhere in its metro.
        Box::new((0..self.ranking.objects).rev().map(|rank| {
            let object = self.object(rank);
            let metro = &self.crowds[object.home].metro;
            let is_cart = object.class == Class::Cart;
            let site = if is_cart { object.home } else { metro[rank as usize % metro.len()] };
            Calls::create(site, object)
        }))
    }

    fn rate(&self, _at: f64) -> f64 {
        self.rate
    }

    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job> {
        if let Some(job) = self.run_due_steps(at) {
            return Some(job);
        }
        let object = match rng.f64() {
            draw if draw < BUSIEST_SHARE => self.object(rng.u32(BUSIEST)),
            draw if draw < BUSIEST_SHARE + visitors::SHARE => {
                return Some(self.visitors.next(at, &self.crowds, rng));
            }
            draw if draw > 1.0 - RUSH_SHARE && !self.rushes.is_empty() => {
                self.rushes[rng.usize(..self.rushes.len())].1.object(pick(&SALE_CLASSES, rng))
            }
            _ => self.object(self.ranking.in_tail(rng)),
        };
        let crowd = &self.crowds[object.home];
        let site = match object.class {
            Class::Cart if rng.f64() < ROAMING_SHARE => pick(&crowd.metro, rng),
            Class::Cart => object.home,
            _ => crowd.site(rng),
        };
        if rng.f64() < WRITE_SHARE {
            self.calls.write(site, object, rng)
        } else {
            Some(self.calls.read(site, object, rng))
        }
    }
}
