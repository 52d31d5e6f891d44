//! Crowds that gather, swing and go round the world, and what they pay for where their object is.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::Topology;
use roost_core::ids::{ObjectKey, SiteId};
use roost_core::owner::backup::{FileId, PageNumber};
use roost_core::request::{Operation, Request};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, inspect, write, write_request};
use crate::{cluster_with_register, put};

const GOAL: Duration = ms(10);

/// One answered write.
#[derive(Debug)]
struct Sample {
    /// Since the crowd came.
    sent: Duration,
    site: SiteId,
    owner: SiteId,
    latency: Duration,
}

struct Crowd {
    sim: Sim,
    register: ObjectKey,
    random: Rng,
}

impl Crowd {
    /// For a register that has just had its first write, from `site`.
    fn after_first_write(seed: u64, world: &Topology, site: &str) -> Self {
        let mut sim = Sim::in_world(Seed(seed), world, 1);
        let (register, gateway) = (object_key("register", "price"), sim.node(site));
        write(&mut sim, gateway, &register, "put", json!({"value": 0}));
        sim.run_for(secs(1));
        Self { sim, register, random: Rng::with_seed(seed) }
    }

    /// Writes `rate` times a second, each time from a site whose name starts as `place` says, and
    /// waits for no answer.
    fn write<'a>(
        &mut self,
        span: Duration,
        rate: u32,
        place: impl Fn(Duration) -> &'a str,
    ) -> Vec<Sample> {
        let Self { sim, register, random } = self;
        let (start, mut open, mut samples) = (sim.now(), BTreeMap::new(), Vec::new());
        let mut next = Duration::ZERO;
        while next < span || !open.is_empty() {
            if next < span && sim.now() - start >= next {
                let is_there = |&site: &SiteId| sim.map().site(site).name.starts_with(place(next));
                let sites: Vec<_> = sim.map().site_ids().filter(is_there).collect();
                let site = sites[random.usize(..sites.len())];
                let put = write_request(register, "put", json!({"value": 1}));
                open.insert(sim.begin_request(sim.map().site(site).nodes[0], put), (next, site));
                next += secs(1) / rate;
            }
            let limit = if next < span { (start + next).saturating_sub(sim.now()) } else { GOAL };
            sim.run_until(limit, |sim| sim.requests_in_flight() < open.len());
            let now = sim.now() - start;
            for (client, response) in sim.poll_all() {
                let ((sent, site), response) = (open.remove(&client).unwrap(), response.unwrap());
                assert!(response.answer.is_ok(), "{response:?}");
                let owner = response.owner.expect("it exists");
                samples.push(Sample { sent, site, owner, latency: now - sent });
            }
        }
        samples
    }

    fn moves(&self) -> u64 {
        self.sim.total(|counters| counters.moves)
    }

    fn site(&mut self) -> String {
        inspect(&mut self.sim, &self.register).site
    }

    fn path(&self, client: SiteId, owner: SiteId) -> Duration {
        let map = self.sim.map();
        map.rtt(client, owner) + map.rtt(owner, map.site(owner).nearest[1])
    }
}

fn rough_world() -> Topology {
    Topology::parse(include_str!("../../../../topologies/rough-30.json")).unwrap()
}

/// When the last write that took `limit` or more was sent.
fn last_over(limit: Duration, samples: &[Sample]) -> Duration {
    let slow = samples.iter().filter(|sample| sample.latency >= limit);
    slow.map(|sample| sample.sent).max().unwrap_or_default()
}

#[test]
fn a_rush_on_a_new_object_overseas_is_followed_within_two_round_trips() {
    for seed in 0..12 {
        let mut crowd = Crowd::after_first_write(seed, &metros(&[3, 3, 8]), "nyc1");
        let round_trip = crowd.sim.map().rtt(crowd.sim.site("nyc1"), crowd.sim.site("sin1"));
        let waited = last_over(ms(20), &crowd.write(secs(1), 200, |_| "sin"));
        assert!(waited < round_trip * 2, "{waited:?} with seed {seed}");
    }
}

#[test]
fn so_is_one_of_ten_thousand_writes_a_second() {
    let mut crowd = Crowd::after_first_write(7, &metros(&[3; 5]), "nyc1");
    let waited = last_over(ms(20), &crowd.write(ms(500), 10_000, |_| "lon"));
    assert!(waited < ms(200), "{waited:?}");
}

#[test]
fn one_that_soon_outgrows_a_small_record_is_followed_in_little_more_than_one_round_trip() {
    let mut crowd = Crowd::after_first_write(7, &metros(&[3; 5]), "nyc1");
    let round_trip = crowd.sim.map().rtt(crowd.sim.site("nyc1"), crowd.sim.site("lon1"));
    let waited = last_over(ms(20), &crowd.write(ms(300), 15_000, |_| "lon"));
    assert!(waited < round_trip + ms(50), "{waited:?} with a round trip of {round_trip:?}");
}

#[test]
fn a_rush_from_several_continents_takes_a_new_object_to_most_of_its_buyers_in_one_move() {
    let world = Topology::parse(include_str!("../../../../topologies/world-30.json")).unwrap();
    // Of each ten buyers a few are nearer to the office than the rest, and so are heard first.
    for (office, few, most, span) in [
        ("nyc1", &["lon"][..], "tyo", ms(400)),
        ("nyc1", &["lon", "gru"], "tyo", ms(400)),
        ("lon1", &["nyc", "nyc", "gru", "tyo"], "syd", ms(2500)),
    ] {
        let mut crowd = Crowd::after_first_write(7, &world, office);
        let samples = crowd.write(span, 2500, |sent| {
            few.get(sent.as_micros() as usize / 400 * 7 % 10).unwrap_or(&most)
        });
        let site = crowd.site();
        assert!(crowd.moves() == 1 && site.starts_with(most), "{} moves to {site}", crowd.moves());

        let (first, last, map) = (crowd.sim.site(office), crowd.sim.site(&site), crowd.sim.map());
        for sample @ Sample { site, .. } in &samples {
            let round = map.rtt(*site, first) + map.rtt(first, last) + map.rtt(last, *site);
            let through_both = round / 2 + crowd.path(first, first) + crowd.path(last, last);
            let path = through_both.max(crowd.path(*site, first));
            assert!(sample.latency < path + ms(20), "{sample:?} has a path of {path:?}");
        }
    }
}

#[test]
fn a_stray_first_write_costs_the_real_user_three_far_requests() {
    let mut crowd = Crowd::after_first_write(7, &metros(&[5, 5]), "nyc1");
    let samples = crowd.write(secs(10), 1, |_| "lon2");
    assert_eq!(samples.iter().filter(|sample| sample.latency >= GOAL).count(), 3);
    assert_eq!(crowd.site(), "lon2");
}

#[test]
fn one_buyer_overseas_does_not_take_a_new_object_from_its_site() {
    let (mut sim, register, owner) = cluster_with_register();
    for value in [2, 3] {
        let buyer = sim.node("lon1");
        put(&mut sim, buyer, &register, value);
    }
    sim.run_for(secs(1));
    assert_eq!(sim.owner(&register.key), Some(owner));
}

#[test]
fn demand_that_goes_round_five_continents_moves_an_object_twice_at_most() {
    for seed in 0..5 {
        let mut crowd = Crowd::after_first_write(seed, &metros(&[3; 5]), "nyc1");
        let mut order = ["nyc", "lon", "sin", "gru", "syd"];
        crowd.random.shuffle(&mut order);
        crowd.write(secs(25), 40, |at| order[at.as_secs() as usize % order.len()]);
        assert!(crowd.moves() <= 2, "{} moves for {order:?}", crowd.moves());
    }
}

#[test]
fn twenty_swings_cost_at_most_a_tenth_more_than_the_best_fixed_owner() {
    for stay in [250, 700, 1300, 2000, 3000] {
        let mut crowd = Crowd::after_first_write(7, &metros(&[5, 5]), "nyc1");
        let place = |at: Duration| ["nyc", "lon"][(at.as_millis() / u128::from(stay) % 2) as usize];
        let samples = crowd.write(ms(stay) * 20, 40, place);
        let fixed = |owner| samples.iter().map(|it| crowd.path(it.site, owner)).sum::<Duration>();
        let best = crowd.sim.map().site_ids().map(fixed).min().unwrap();
        let ratio = samples.iter().map(|it| it.latency).sum::<Duration>().div_duration_f64(best);
        assert!(ratio <= 1.1, "{ratio:.2} with stays of {stay} ms");
    }
}

#[test]
fn a_site_that_was_quiet_during_a_move_does_not_go_by_the_old_owner() {
    let mut crowd = Crowd::after_first_write(7, &metros(&[5, 5]), "nyc1");
    crowd.write(secs(1), 2, |at| if at.is_zero() { "lon4" } else { "nyc1" });
    crowd.write(secs(3), 20, |_| "lon1");
    assert_eq!(crowd.site(), "lon1");
    let sample = &crowd.write(ms(1), 1, |_| "lon4")[0];
    assert!(sample.latency < crowd.path(sample.site, sample.owner) + ms(20), "{sample:?}");
}

#[test]
fn a_sale_leaves_the_edge_of_its_metro_for_where_every_write_is_in_time() {
    let mut crowd = Crowd::after_first_write(7, &rough_world(), "nyc2");
    let place = |at: Duration| if at.as_millis() % 500 == 400 { "iad1" } else { "nyc" };
    crowd.write(secs(4), 20, place);
    let samples = crowd.write(secs(4), 20, place);
    assert_eq!(last_over(GOAL, &samples), Duration::ZERO, "in {}", crowd.site());
    assert!(["nyc3", "nyc4"].contains(&crowd.site().as_str()));
}

#[test]
fn an_object_leaves_a_site_whose_commits_are_slow_though_half_its_users_are_there() {
    let mut crowd = Crowd::after_first_write(7, &rough_world(), "osa1");
    crowd.write(secs(5), 20, |at| if at.as_millis() % 100 == 0 { "osa1" } else { "tyo" });
    assert_eq!(crowd.site(), "tyo1");
}

#[test]
fn an_imported_object_follows_demand_from_the_site_that_imported_it() {
    let mut old = Crowd::after_first_write(7, &metros(&[5, 5]), "lon1");
    let (register, page) = old.sim.export().objects.pop_first().unwrap();
    let mut sim = old.sim.into_successor(&metros(&[5, 5]), secs(1));
    let import = Operation::Import(page[0].clone().into(), PageNumber::default(), FileId(1));
    let request =
        Request { birth_site: Some(sim.site("lon1")), ..plain_request(&register, import) };
    let gateway = sim.node("nyc1");
    answer(&mut sim, gateway, request).result.unwrap();
    sim.run_for(secs(1));

    let mut crowd = Crowd { sim, register, ..old };
    assert_eq!(crowd.site(), "lon1");
    crowd.write(secs(3), 10, |_| "nyc1");
    assert_eq!(crowd.site(), "nyc1");
}

#[test]
fn an_office_counts_like_any_site_once_demand_has_moved_what_it_set_up() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let (register, office) = (object_key("register", "price"), sim.node("nyc1"));
    let first = write_request(&register, "put", json!({"value": 0}));
    let first = Request { birth_site: Some(sim.site("lon1")), ..first };
    answer(&mut sim, office, first);
    let mut crowd = Crowd { sim, register, random: Rng::with_seed(7) };
    crowd.write(secs(5), 10, |_| "sin1");
    crowd.write(secs(5), 10, |_| "nyc1");
    assert_eq!(crowd.site(), "nyc1");
}

#[test]
fn a_rush_from_a_metro_that_cannot_commit_leaves_the_object_where_it_can_be_served() {
    let mut crowd = Crowd::after_first_write(7, &metros(&[5, 5]), "nyc1");
    crowd.write(ms(1), 1, |_| "lon1");
    for site in ["lon3", "lon4", "lon5"] {
        crowd.sim.crash(crowd.sim.node(site));
    }
    crowd.sim.run_for(secs(2));
    crowd.write(secs(3), 20, |_| "lon1");
    assert_eq!(crowd.site(), "nyc1");
}
