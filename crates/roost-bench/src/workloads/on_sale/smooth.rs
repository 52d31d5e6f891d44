//! The smooth on-sale's traffic: every object starts at home, and a cart is used from one site.

use fastrand::Rng;
use roost_check::Class;

use super::calls::{Calls, add_to_cart};
use super::ranking::{BUSIEST, BUSIEST_SHARE, Ranking};
use super::{Buyers, CREATE_SHARE};
use crate::job::{Job, Object};
use crate::plan::Stream;
use crate::workloads::{Crowd, WRITE_SHARE};
use crate::world::{Geography, Site, pick};

/// Of new objects, those that are chat rooms with plain ids. The rest are carts with minted ids.
const PLAIN_SHARE: f64 = 0.2;

pub struct SmoothBuyers {
    rate: f64,
    ranking: Ranking,
    /// Sales and carts take their homes from here in turn.
    homes: Vec<Site>,
    /// By home.
    crowds: Vec<Crowd>,
    calls: Calls,
    created: u32,
}

impl SmoothBuyers {
    pub fn new(map: &Geography, rate: f64, ranking: Ranking, rng: &mut Rng) -> Self {
        Self {
            rate,
            ranking,
            homes: map.homes(rng),
            crowds: map.sites().map(|home| Crowd::around(map, home)).collect(),
            calls: Calls::new(map.sites().len()),
            created: 0,
        }
    }

    fn object(&self, rank: u32) -> Object {
        let home = |turn: u32| self.homes[turn as usize % self.homes.len()];
        match self.ranking.in_sale(rank) {
            Some((sale, class)) => Object::new(class, 's', rank, home(sale)),
            None => Object::new(Class::Cart, 'c', rank, home(rank)).minted(),
        }
    }

    fn create(&mut self, rng: &mut Rng) -> Option<Job> {
        let site = pick(&self.homes, rng);
        self.created += 1;
        if rng.f64() < PLAIN_SHARE {
            self.calls.write(site, Object::new(Class::Chat, 'n', self.created, site), rng)
        } else {
            let cart = Object::new(Class::Cart, 'n', self.created, site).minted();
            Some(Job::new(site, cart, add_to_cart(rng)))
        }
    }
}

impl From<SmoothBuyers> for Buyers {
    fn from(buyers: SmoothBuyers) -> Self {
        let busiest = BUSIEST.map(|rank| buyers.object(rank)).collect();
        Self { busiest, stream: Box::new(buyers) }
    }
}

impl Stream for SmoothBuyers {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        // The busiest come last, so that their activity is recent when the load begins.
        let objects = (0..self.ranking.objects).rev().map(|rank| self.object(rank));
        Box::new(objects.map(|object| Calls::create(object.home, object)))
    }

    fn rate(&self, _at: f64) -> f64 {
        self.rate
    }

    fn next(&mut self, _at: f64, rng: &mut Rng) -> Option<Job> {
        let object = match rng.f64() {
            draw if draw < CREATE_SHARE => return self.create(rng),
            draw if draw < CREATE_SHARE + BUSIEST_SHARE => self.object(rng.u32(BUSIEST)),
            _ => self.object(self.ranking.in_tail(rng)),
        };
        let site = match object.class {
            Class::Cart => object.home,
            _ => self.crowds[object.home].site(rng),
        };
        if rng.f64() < (WRITE_SHARE - CREATE_SHARE) / (1.0 - CREATE_SHARE) {
            self.calls.write(site, object, rng)
        } else {
            Some(self.calls.read(site, object, rng))
        }
    }
}
