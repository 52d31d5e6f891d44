//! A crowd at one node, as in a sale. Each buyer has a WebSocket, and watches the hall's counts, its
//! chart, a cart and a place in line, while seats are held and buyers join and are admitted.
//!
//! One machine cannot open a socket for each of a site's buyers, so a socket may watch several places.

mod judge;
mod sockets;

use std::sync::Arc;

use anyhow::{Result, ensure};
use fastrand::Rng;
use roost_check::{Call, Class};

use self::judge::Judge;
use self::sockets::Sockets;
use super::Audience;
use crate::faults::Moves;
use crate::job::{Job, Object};
use crate::plan::{Brief, Plan, Stream};
use crate::world::Site;

const FAMILY: char = 'b';
/// All of which the chart shows.
const SEATS: u32 = 10_000;
/// It shares no factor with `SEATS`, so holds take each seat once, far from the last.
const SEAT_STRIDE: u64 = 3_821;
/// Of holds, and of joins.
const RATE: f64 = 500.0;
const CART_RATE: f64 = 200.0;
const ADMISSION_RATE: f64 = 10.0;
/// Fewer in a small crowd, so that some are left to admit while the run is measured.
const MOST_ADMITTED_AT_ONCE: u32 = 100;
/// The counts, the chart and the cart.
const WATCHES_BESIDE_PLACES: u32 = 3;

/// What one watch is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Counts,
    Chart,
    Cart(u32),
    Place(u32),
}

/// The sizes of the crowd, and where it is.
#[derive(Clone, Copy)]
struct Sale {
    home: Site,
    buyers: u32,
    places: u32,
}

impl Sale {
    fn object_of(self, subject: Subject) -> Object {
        let (class, number) = match subject {
            Subject::Counts | Subject::Chart => (Class::SeatMap, 0),
            // With the hall's id it would guard the hall.
            Subject::Place(_) => (Class::Queue, 1),
            Subject::Cart(buyer) => (Class::Cart, buyer),
        };
        Object::new(class, FAMILY, number, self.home).minted()
    }

    fn job(self, subject: Subject, call: Call) -> Job {
        Job::new(self.home, self.object_of(subject), call)
    }

    fn subjects_of(self, buyer: u32) -> impl Iterator<Item = Subject> {
        let places = (buyer..self.places).step_by(self.buyers as usize).map(Subject::Place);
        [Subject::Counts, Subject::Chart, Subject::Cart(buyer)].into_iter().chain(places)
    }

    /// Makes `rate` calls a second once the crowd has arrived.
    fn stream(
        self,
        setup: impl IntoIterator<Item = Job>,
        rate: f64,
        mut job: impl FnMut(u64, &mut Rng) -> Job + Send + 'static,
    ) -> Box<dyn Stream> {
        let request = move |at, nth, rng: &mut Rng| (at >= -1.0).then(|| job(nth, rng));
        Box::new(Audience::new(setup, rate, request))
    }
}

/// The sale and its buyers are all in `home`.
pub fn plan(brief: &Brief<'_>, home: Site, buyers: u32, watches: u32) -> Result<Plan> {
    let places = watches.saturating_sub(WATCHES_BESIDE_PLACES * buyers);
    ensure!(places >= buyers, "each buyer has four watches at least, so --watchers is too small");
    let (sale, rate) = (Sale { home, buyers, places }, brief.asked_rate.unwrap_or(RATE));
    let (hall, queue) = (Subject::Counts, Subject::Place(0));
    let hold = move |buyer: u64, _: &mut Rng| {
        let seats = vec![(buyer * SEAT_STRIDE % u64::from(SEATS)) as u32];
        sale.job(hall, Call::Hold { buyer, seats, ttl_ms: 86_400_000 })
    };
    let join = move |buyer| sale.job(queue, Call::Join { buyer });
    let add = move |buyer| sale.job(Subject::Cart(buyer), Call::Add { item: 1, qty: 1 });
    let count = (places / 100).clamp(1, MOST_ADMITTED_AT_ONCE).into();
    let admit = move |_, _: &mut Rng| sale.job(queue, Call::Admit { count });
    let streams = vec![
        sale.stream([sale.job(hall, Call::Create { seats: SEATS })], rate, hold),
        sale.stream((0..places.into()).map(join), rate, move |nth, _| {
            join(u64::from(places) + nth)
        }),
        sale.stream([], ADMISSION_RATE, admit),
        sale.stream((0..buyers).map(add), CART_RATE, move |_, rng| add(rng.u32(..buyers))),
    ];
    let seen = Arc::default();
    let sockets = Sockets { sale, warmup: brief.warmup, seen: Arc::clone(&seen) };
    let pins = Moves::pin_at_home([hall, queue].map(|subject| sale.object_of(subject)));
    Ok(Plan::of_all(streams)
        .with_script(pins)
        .with_script(sockets)
        .with_study(Judge::new(sale, seen)))
}
