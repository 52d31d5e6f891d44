//! Many watchers of one object, how soon each sees each change, and what that costs its neighbours.

use anyhow::{Result, ensure};
use fastrand::Rng;
use foldhash::HashMap;
use roost_check::{Call, Class, Mode};

use super::register::Registers;
use super::{Audience, buyers};
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::faults::{Losses, Move, Moves};
use crate::job::{Job, Object, Sample};
use crate::options::within;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::Site;

const FAMILY: char = 'w';
const CHANGE_RATE: f64 = 2.0;
const SEATS: u32 = 100_000;
const WATCHERS_PER_CLIENT: usize = 500;
/// The part of the warm-up over which the watchers arrive.
const ARRIVING: f64 = 0.5;
/// An event costs a generator about this much of what a request does.
const EVENT_COST: f64 = 0.4;
/// To parse and check this much of a value costs it a request more.
const BYTES_PER_REQUEST: f64 = 8_000.0;

#[derive(Debug, clap::Args)]
pub struct Watchers {
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    watchers: u32,
    /// Share the watches among this many WebSockets at the first node. Each watches the counts, the chart, a
    /// cart and places in line
    #[arg(long, conflicts_with_all = ["value_bytes", "move_at", "lose_at"])]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=250_000))]
    buyers: Option<u32>,
    /// Have them all watch through the object's own site, not through every site
    #[arg(long)]
    in_one_site: bool,
    /// Watch a register with a value of this size, in place of the seat map
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    value_bytes: Option<u32>,
    /// Requests a second to other objects in its site
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    neighbour_rate: Option<u32>,
    /// Move the seat map overseas at this second
    #[arg(long, value_name = "SECOND", value_parser = within(0.0..=86_400.0))]
    move_at: Option<f64>,
    /// Destroy the seat map's first site at this second
    #[arg(long, value_name = "SECOND", value_parser = within(0.0..=86_400.0))]
    lose_at: Option<f64>,
}

impl Workload for Watchers {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        ensure!(brief.warmup > 0.0, "the watchers arrive during the warm-up, so there must be one");
        // Buyers come to the first site, so that its node can be given the cores.
        let drawn = brief.world.map.homes(&mut brief.rng)[0];
        let home = if self.buyers.is_some() { 0 } else { drawn };
        let plan = match self.buyers {
            Some(buyers) => buyers::plan(brief, home, buyers, self.watchers)?,
            None => self.plan_for_one_object(brief, home)?,
        };
        Ok(match self.neighbour_rate {
            Some(rate) => plan.with_stream(Registers::bystanders(&[home], rate.into())),
            None => plan,
        })
    }
}

impl Watchers {
    fn plan_for_one_object(&self, brief: &Brief<'_>, home: Site) -> Result<Plan> {
        let (world, map) = (brief.world, &brief.world.map);
        let (class, read) = match self.value_bytes {
            None => (Class::SeatMap, Call::Counts),
            Some(_) => (Class::Register, Call::Get),
        };
        let (hall, rate) =
            (Object::new(class, FAMILY, 0, home), brief.asked_rate.unwrap_or(CHANGE_RATE));
        let (value_bytes, buyers_site) = (self.value_bytes, map.neighbours(home)[0]);
        let changes = Audience::new(
            [write(home, hall, 0, value_bytes)],
            rate,
            move |at, nth, _: &mut Rng| {
                (at >= 0.0).then(|| write(buyers_site, hall, nth, value_bytes))
            },
        );
        let sites: Vec<_> = map.sites().filter(|&site| site == home || !self.in_one_site).collect();
        let count = self.watchers as usize;
        let clients_per_site = count.div_ceil(sites.len() * WATCHERS_PER_CLIENT);
        let watch = Job::new(home, hall, read).watched();
        let arrivals =
            Arrivals { watch, sites, left: count, rate: count as f64 / (brief.warmup * ARRIVING) };
        let event_cost = EVENT_COST + f64::from(value_bytes.unwrap_or(0)) / BYTES_PER_REQUEST;
        let mut plan = Plan {
            clients_per_site,
            hidden_rate: count as f64 * rate * event_cost,
            ..Plan::of(changes).with_stream(arrivals).with_script(Moves::pin_at_home([hall]))
        };
        if let Some(second) = self.move_at {
            let to = map.overseas(home)[0];
            plan = plan.with_script(Moves::Pinned(vec![Move { second, object: hall, to }]));
        }
        if let Some(second) = self.lose_at {
            plan =
                plan.with_script(Losses::new(world, vec![(second, world.node_numbers_in(home))])?);
        }
        Ok(plan.with_study(Delays { beyond_path: Latencies::default(), watchers: count }))
    }
}

/// The write that makes the object, if `nth` is 0, or else one that changes it.
fn write(site: Site, hall: Object, nth: u64, value_bytes: Option<u32>) -> Job {
    let call = match (value_bytes, nth) {
        (Some(_), value) => Call::Put { value },
        (None, 0) => Call::Create { seats: SEATS },
        (None, buyer) => {
            Call::Hold { buyer, seats: vec![buyer as u32 % SEATS], ttl_ms: 86_400_000 }
        }
    };
    Job { value_bytes: value_bytes.unwrap_or(0), ..Job::new(site, hall, call) }
}

struct Arrivals {
    watch: Job,
    sites: Vec<Site>,
    left: usize,
    rate: f64,
}

impl Stream for Arrivals {
    fn rate(&self, at: f64) -> f64 {
        if at < 0.0 { self.rate } else { 1.0 }
    }

    fn next(&mut self, _at: f64, _: &mut Rng) -> Option<Job> {
        self.left = self.left.checked_sub(1)?;
        Some(Job { site: self.sites[self.left % self.sites.len()], ..self.watch.clone() })
    }
}

/// From each change's scheduled send until each watcher saw it, less the time on the network.
struct Delays {
    beyond_path: Latencies,
    watchers: usize,
}

impl Study for Delays {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        if history.object().family != FAMILY {
            return Some("neighbours".to_owned());
        }
        let mut watchers = HashMap::<_, Vec<&Sample>>::default();
        for event in history.samples.iter().filter(|it| it.operation.mode == Mode::Watch) {
            watchers.entry(event.operation.session).or_default().push(event);
        }
        let mut changes = history.acknowledged_writes();
        changes.retain(|change| history.window.contains(change.due));
        let heard_nothing = std::iter::repeat_n(&[][..], self.watchers - watchers.len());
        for events in watchers.values().map(Vec::as_slice).chain(heard_nothing) {
            for change in &changes {
                let seen = events.get(events.partition_point(|it| it.version() < change.version()));
                self.beyond_path
                    .add(seen.map_or(f64::INFINITY, |it| delay_ms(history, change, it)));
            }
        }
        None
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        let delay = self.beyond_path.summary();
        Findings::from([
            ("ms beyond the path until a change is seen, p50".to_owned(), delay.p50_ms),
            ("ms beyond the path until a change is seen, p99".to_owned(), delay.p99_ms),
            ("ms beyond the path until a change is seen, worst".to_owned(), delay.max_ms),
        ])
    }
}

pub fn delay_ms(history: &History<'_>, change: &Sample, event: &Sample) -> f64 {
    let (map, owner) = (history.map, change.owner.unwrap_or(change.object.home));
    let one_way_ms = (map.rtt_ms(change.site, owner) + map.rtt_ms(owner, event.site)) / 2.0;
    let taken_ms = event.operation.ended.saturating_sub(change.due) as f64 / 1e3;
    taken_ms - one_way_ms - map.path_ms(owner, owner)
}
