//! The story of a restore: an export is taken under checkouts, moves and failovers, the old cluster
//! goes on selling, and others are restored from the file with the same payment server.

use std::collections::BTreeMap;
use std::time::Duration;

use larkspur::cart::Cart;
use larkspur::checkout::{Checkout, Stage};
use larkspur::queue::Queue;
use larkspur::seatmap::SeatMap;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::ClientId;
use roost_core::request::Operation;
use roost_sdk::Class;
use roost_sdk::runtime::Call;
use serde_json::{Value, json};

use crate::diarist::Diarist;
use crate::dice::{Dice, ms, secs, us};
use crate::shard_threads::SHARD_THREADS;
use crate::{Backup, Hazards, NetworkFaults, Seed, Sim, Tally, metros, object_key, plain_request};

pub(crate) const SALE: &str = "gig";
const BUYER: &str = "ada";
/// The token of a charge that a timer makes. No restored order charges anew, so it alone shows that
/// work which is done again has its old keys.
const SUBSCRIPTION: u64 = 1;
const WORLDS: [&[usize]; 3] = [&[5], &[3, 2, 1], &[5, 5]];

/// # Panics
///
/// Unless each order in the cut ends in one sale or one refund, and none is charged twice.
pub fn run_restore(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let mut sim = Sim::threaded(seed, &metros(dice.pick(&WORLDS)), 1, dice.pick(&SHARD_THREADS));
    sim.wait_until_healthy();
    let (mut shop, mut tally) = (Shop::open(&mut sim), Tally::default());
    shop.run_for(&mut sim, dice.span(ms(200)..secs(2)));
    let backup = loop {
        let cut = dice.pick(&[Sim::cut, Sim::cut_without_barriers]);
        let meanwhile = &mut |sim: &mut Sim| shop.step(sim);
        let (epoch, time) = cut(&mut sim, meanwhile);
        match sim.end_export(epoch, time, meanwhile) {
            Some(backup) => break backup,
            None => tally.note("exports that lost their cut"),
        }
    };
    shop.run_for(&mut sim, dice.span(ms(1)..secs(2)));
    check_restores(sim, &backup, shop.objects(), &mut dice, &mut tally);
    tally
}

/// Ends the cluster, and restores others from the backup. No version of `objects` may fall.
pub(crate) fn check_restores(
    mut sim: Sim,
    backup: &Backup,
    objects: impl Iterator<Item = ObjectKey>,
    dice: &mut Dice,
    tally: &mut Tally,
) {
    let hall = object_key(SeatMap::NAME, SALE);
    assert!(backup.objects.contains_key(&hall), "the hall is not in the cut");
    let orders: Vec<_> = backup.objects.keys().filter(|it| it.class() == Checkout::NAME).collect();
    let mut versions: BTreeMap<_, _> = objects.map(|it| (it, 0)).collect();
    for _ in 0..dice.u32(1..=2) {
        note_versions(&sim, &mut versions);
        // After the longer wait, every hold and lock in the file has lapsed.
        let wait = dice.pick(&[secs(2), secs(600)]);
        sim = sim.into_successor(&metros(dice.pick(&WORLDS)), wait);
        restore(&mut sim, backup, &versions);
        for order in &orders {
            assert!(sim.payments.charges(order.id()) <= 1, "{order:?} is charged twice");
            tally.note(check_order(&mut sim, order));
        }
        check_books(&mut sim);
        let keys = sim.payments.keys_of_tokens.get(&SUBSCRIPTION);
        assert!(keys.is_none_or(|keys| keys.len() == 1), "the subscription is charged twice");
    }
}

pub(crate) fn note_versions(sim: &Sim, versions: &mut BTreeMap<ObjectKey, u64>) {
    for (object, seen) in versions {
        let headers = sim.leases().filter_map(|(shard, id)| sim.header(id, shard, object));
        *seen = headers.map(|header| header.version.0).fold(*seen, u64::max);
    }
}

fn restore(sim: &mut Sim, backup: &Backup, seen: &BTreeMap<ObjectKey, u64>) {
    assert_eq!(sim.import(backup), backup.objects.len());
    for (object, &seen) in seen {
        let gateway = sim.any_gateway();
        let response = sim.request(gateway, plain_request(object, Operation::Inspect));
        let version = response.and_then(|it| it.answer.ok()).expect("an answer").version.0;
        assert!(seen < version && version < 1 << 53, "{object:?} went from {seen} to {version}");
    }
}

/// Says how the order ended.
pub(crate) fn check_order(sim: &mut Sim, order: &ObjectKey) -> &'static str {
    let (id, mut stage) = (order.id(), None);
    sim.eventually(secs(120), |sim| {
        stage = serde_json::from_value(read(sim, order, "status", &json!({}))).expect("a stage");
        match stage {
            Some(Stage::Reserving | Stage::Paying | Stage::Refunding { .. }) => {
                Err(format!("{id} is stuck at {stage:?}"))
            }
            _ => Ok(()),
        }
    });
    let (is_sold, seat) = (stage == Some(Stage::Sold), seat_of(id));
    let charged = sim.payments.charges(id) > 0;
    let refunded = charged && sim.payments.standing_charges(id) == 0;
    assert_eq!(is_sold, charged && !refunded, "{id} is {stage:?}: {charged}, refunded: {refunded}");
    let seat = read(sim, &object_key(SeatMap::NAME, SALE), "seat", &json!({"seat": seat}));
    assert_eq!(is_sold, seat["state"] == "sold", "{id} is {stage:?}, and its seat {seat}");
    sim.eventually(secs(10), |sim| {
        let tickets = read(sim, &object_key(Cart::NAME, id), "tickets", &json!({}));
        let agrees = tickets.as_array().expect("a list").len() == usize::from(is_sold);
        agrees.then_some(()).ok_or(format!("{id} is {stage:?}, and its cart has {tickets}"))
    });
    match (is_sold, charged) {
        (true, _) => "restored orders sold",
        (false, true) => "restored orders refunded",
        (false, false) => "restored orders never charged",
    }
}

/// The charges of the orders that came after the cut were refunded before the shop opened.
fn check_books(sim: &mut Sim) {
    let sold = read(sim, &object_key(SeatMap::NAME, SALE), "counts", &json!({}))["sold"].take();
    let standing = sim.payments.charged.difference(&sim.payments.refunded).count();
    assert!(sold == standing, "{standing} charges stand for {sold} seats");
}

/// An order, its cart and its one seat share a number.
pub(crate) fn order_id(seat: u64) -> String {
    format!("{BUYER}~{seat}")
}

pub(crate) fn seat_of(order: &str) -> u64 {
    order[BUYER.len() + 1..].parse().expect("an order's id ends in its seat")
}

pub(crate) fn call(method: &str, args: &Value) -> Call {
    Call { method: method.to_owned(), args: args.to_string().into() }
}

pub(crate) fn read(sim: &mut Sim, object: &ObjectKey, method: &str, args: &Value) -> Value {
    let (gateway, read) = (sim.any_gateway(), Operation::Read(call(method, args)));
    let answer = sim.request(gateway, plain_request(object, read)).and_then(|it| it.answer.ok());
    serde_json::from_slice(&answer.expect("an answer").result.expect("a result")).expect("JSON")
}

fn begin_write(sim: &mut Sim, class: &str, id: &str, method: &str, args: &Value) -> ClientId {
    let (gateway, write) = (sim.any_gateway(), Operation::Write(call(method, args)));
    sim.begin_request(gateway, plain_request(&object_key(class, id), write))
}

/// Buyers, and whoever moves their objects and fails their nodes.
pub(crate) struct Shop {
    pub(crate) seats_tried: u64,
    /// The seat of each hold that has yet to be answered.
    holding: BTreeMap<ClientId, u64>,
    /// With when each comes back.
    failed: Vec<(Duration, NodeId)>,
    fault_chance: f64,
}

impl Shop {
    /// Buyers stop here, so that a slow export does not make a slow story.
    pub(crate) const SEATS: u64 = 400;

    pub(crate) fn open(sim: &mut Sim) -> Self {
        for (class, method, args) in [
            (SeatMap::NAME, "create", json!({"seats": Self::SEATS})),
            (Queue::NAME, "join", json!({"buyer": BUYER})),
            (Queue::NAME, "admit", json!({"count": 1})),
            (Diarist::NAME, "charge_after", json!({"token": SUBSCRIPTION, "after_ms": 2500})),
        ] {
            let client = begin_write(sim, class, SALE, method, &args);
            sim.wait_for(client)
                .and_then(|it| it.answer.ok()?.result.ok())
                .expect("the sale opens");
        }
        Self::in_trouble(sim, 0)
    }

    /// In a restored cluster. The buyers from `seats_tried` on send their orders again.
    pub(crate) fn reopen(sim: &mut Sim, seats_tried: u64, lacks_hall: bool) -> Self {
        if lacks_hall { Self::open(sim) } else { Self::in_trouble(sim, seats_tried) }
    }

    /// `None` if it loses its cut.
    pub(crate) fn export(&mut self, sim: &mut Sim) -> Option<Backup> {
        let meanwhile = &mut |sim: &mut Sim| self.step(sim);
        let (epoch, time) = sim.cut(meanwhile);
        sim.end_export(epoch, time, meanwhile)
    }

    fn in_trouble(sim: &mut Sim, seats_tried: u64) -> Self {
        for id in sim.nodes() {
            let offset_ms = sim.dice.pick(&[0, 0, 0, -300, -20, 20, 300]);
            sim.step_clock(id, offset_ms);
        }
        let (loss, failed_effect) = (sim.dice.pick(&[0.0, 0.02]), sim.dice.pick(&[0.0, 0.6]));
        sim.set_network_faults(NetworkFaults {
            loss,
            reordering: 0.05,
            ..NetworkFaults::default()
        });
        sim.set_hazards(Hazards { failed_effect, held_batch: 0.2, ..Hazards::default() });
        let fault_chance = sim.dice.pick(&[0.0, 0.005, 0.02]);
        Self { seats_tried, holding: BTreeMap::new(), failed: Vec::new(), fault_chance }
    }

    /// With those that the file lacks.
    pub(crate) fn objects(&self) -> impl Iterator<Item = ObjectKey> + use<> {
        let latest = self.seats_tried.saturating_sub(20)..self.seats_tried;
        let orders = latest.map(|seat| object_key(Checkout::NAME, &order_id(seat)));
        orders.chain([SeatMap::NAME, Queue::NAME].map(|class| object_key(class, SALE)))
    }

    pub(crate) fn run_for(&mut self, sim: &mut Sim, span: Duration) {
        let end = sim.now + span;
        while sim.now < end {
            self.step(sim);
        }
    }

    pub(crate) fn step(&mut self, sim: &mut Sim) {
        self.buy(sim);
        if sim.dice.chance(0.2) {
            let objects: Vec<_> = self.objects().collect();
            let choices =
                if sim.dice.chance(0.2) { &objects[objects.len() - 2..] } else { &objects };
            let (object, gateway) = (sim.dice.pick(choices), sim.any_gateway());
            if sim.owner(&object).is_some() {
                sim.begin_move(gateway, &object, sim.site_of(gateway));
            }
        }
        self.trouble(sim);
        let gap = sim.dice.span(us(500)..ms(30));
        sim.run_for(gap);
    }

    fn trouble(&mut self, sim: &mut Sim) {
        const FAULTS: [fn(&mut Sim, NodeId); 5] =
            [Sim::crash, Sim::kill, Sim::pause, Sim::destroy, |sim, id| sim.isolate(&[id])];
        let (now, victim) = (sim.now, sim.any_node());
        for (_, id) in self.failed.extract_if(.., |(at, _)| *at <= now) {
            sim.mend_links();
            sim.revive(id);
        }
        if sim.dice.chance(self.fault_chance)
            && self.failed.len() < 2
            && sim.health().is_ok()
            && sim.may_spoil_disk(victim)
        {
            sim.dice.pick(&FAULTS)(sim, victim);
            self.failed.push((now + sim.dice.span(ms(100)..secs(3)), victim));
        }
    }

    fn buy(&mut self, sim: &mut Sim) {
        for (client, response) in sim.poll_all() {
            let is_held = response.and_then(|it| it.answer.ok()?.result.ok()).is_some();
            if let Some(seat) = self.holding.remove(&client).filter(|_| is_held) {
                let (id, pay_within_ms) = (order_id(seat), sim.dice.pick(&[300, 60_000, 60_000]));
                let start = json!({
                    "sale": SALE, "seats": [seat], "card": "visa", "cart": id,
                    "pay_within_ms": pay_within_ms,
                });
                begin_write(sim, Checkout::NAME, &id, "start", &start);
            }
        }
        if self.seats_tried < Self::SEATS && sim.dice.chance(0.4) {
            let hold = json!({"buyer": BUYER, "seats": [self.seats_tried], "ttl_ms": 120_000});
            self.holding
                .insert(begin_write(sim, SeatMap::NAME, SALE, "hold", &hold), self.seats_tried);
            self.seats_tried += 1;
        }
    }
}
