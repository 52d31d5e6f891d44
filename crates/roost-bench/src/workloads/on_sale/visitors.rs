//! People who are new to the shop, each with an id that nothing has touched.
//!
//! A visit may begin with a read, a refusal or a write that changes nothing, and that may come
//! from another continent, as a prefetch would. Half of the visitors only ever look.

use std::collections::VecDeque;

use fastrand::Rng;
use roost_check::{Call, Class};

use super::CREATE_SHARE;
use super::calls::add_to_cart;
use crate::job::{Job, Object};
use crate::workloads::Crowd;
use crate::world::pick;

const BUYING_SHARE: f64 = 0.5;
const REQUESTS_PER_VISIT: f64 = 6.0;
/// Of all requests. It makes as many objects as the smooth on-sale does.
pub const SHARE: f64 = CREATE_SHARE / BUYING_SHARE * REQUESTS_PER_VISIT;
/// From a visit's first request to any other, on average. Some do not wait for the first answer.
const MEAN_GAP_SECONDS: f64 = 2.0;
const LONGEST_VISIT_SECONDS: f64 = 20.0;
/// Of a buying visitor's later requests.
const WRITE_SHARE: f64 = 0.5;
/// Of first requests.
const STRAY_SHARE: f64 = 0.05;
/// Of later requests, those that enter at another site of the metro.
const ROAMING_SHARE: f64 = 0.05;
/// Of visitors, those who try a voucher, which is a register, in place of a cart.
const VOUCHER_SHARE: f64 = 0.1;

pub struct Visitors {
    sites: usize,
    /// Oldest first.
    visits: VecDeque<Visit>,
    arrived: u32,
    /// No value may be put twice.
    values: u64,
}

#[derive(Clone, Copy)]
struct Visit {
    began: f64,
    object: Object,
    buys: bool,
}

impl Visitors {
    pub fn new(sites: usize) -> Self {
        Self { sites, visits: VecDeque::new(), arrived: 0, values: 0 }
    }

    /// `crowds` are by home.
    pub fn next(&mut self, at: f64, crowds: &[Crowd], rng: &mut Rng) -> Job {
        while self.visits.pop_front_if(|it| it.began < at - LONGEST_VISIT_SECONDS).is_some() {}
        let began = at + MEAN_GAP_SECONDS * (1.0 - rng.f64()).ln();
        match self.visits.get(self.visits.partition_point(|it| it.began < began)) {
            Some(&visit)
                if began > self.visits[0].began && rng.f64() * REQUESTS_PER_VISIT > 1.0 =>
            {
                self.go_on(visit, crowds, rng)
            }
            _ => self.arrive(at, crowds, rng),
        }
    }

    fn arrive(&mut self, at: f64, crowds: &[Crowd], rng: &mut Rng) -> Job {
        self.arrived += 1;
        let class = if rng.f64() < VOUCHER_SHARE { Class::Register } else { Class::Cart };
        let object = Object::new(class, 'n', self.arrived, rng.usize(..self.sites));
        let buys = rng.f64() < BUYING_SHARE;
        self.visits.push_back(Visit { began: at, object, buys });
        let call = match (class, rng.u8(..5)) {
            (Class::Register, _) => Call::Cas { expect: Some(0), value: self.value() },
            (_, 0) => Call::Remove { item: 0 },
            (_, 1 | 2) if buys => add_to_cart(rng),
            _ => Call::Items,
        };
        let is_stray = rng.f64() < STRAY_SHARE;
        let site = if is_stray { pick(&crowds[object.home].overseas, rng) } else { object.home };
        Job::new(site, object, call)
    }

    fn go_on(&mut self, Visit { object, buys, .. }: Visit, crowds: &[Crowd], rng: &mut Rng) -> Job {
        let call = match (object.class, buys && rng.f64() < WRITE_SHARE) {
            (Class::Register, true) => Call::Put { value: self.value() },
            (Class::Register, false) => Call::Get,
            (_, true) => add_to_cart(rng),
            (_, false) => Call::Items,
        };
        let roams = rng.f64() < ROAMING_SHARE;
        let site = if roams { pick(&crowds[object.home].metro, rng) } else { object.home };
        Job::new(site, object, call)
    }

    fn value(&mut self) -> u64 {
        self.values += 1;
        self.values
    }
}
