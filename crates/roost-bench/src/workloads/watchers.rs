//! Many watchers of one seat map, in every site, and how soon each sees each change.

use anyhow::{Result, ensure};
use fastrand::Rng;
use foldhash::HashMap;
use roost_check::{Call, Class, Mode};

use super::Audience;
use crate::analysis::{History, Latencies};
use crate::args::within;
use crate::faults::{Losses, Move, Moves};
use crate::job::{Job, Object, Sample};
use crate::plan::{Brief, Evidence, Findings, Plan, Stream, Study, Workload};

const CHANGE_RATE: f64 = 2.0;
const SEATS: u32 = 100_000;
const WATCHERS_PER_CLIENT: usize = 500;
/// The part of the warm-up over which the watchers arrive.
const ARRIVING: f64 = 0.5;
/// An event costs a generator about this much of what a request does.
const EVENT_COST: f64 = 0.4;

#[derive(Debug, clap::Args)]
pub struct Watchers {
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    watchers: u32,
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
        let (world, map) = (brief.world, &brief.world.map);
        let home = map.homes(&mut brief.rng)[0];
        let (hall, rate) =
            (Object::new(Class::SeatMap, 'w', 0, home), brief.asked_rate.unwrap_or(CHANGE_RATE));
        let (create, buyers_site) =
            (Job::new(home, hall, Call::Create { seats: SEATS }), map.neighbours(home)[0]);
        let holds = Audience::new([create], rate, move |at, buyer, _: &mut Rng| {
            let hold = Call::Hold { buyer, seats: vec![buyer as u32 % SEATS], ttl_ms: 86_400_000 };
            (at >= 0.0).then(|| Job::new(buyers_site, hall, hold))
        });
        let (sites, count) = (map.sites().len(), self.watchers as usize);
        let arrivals =
            Arrivals { hall, sites, left: count, rate: count as f64 / (brief.warmup * ARRIVING) };
        let mut plan = Plan {
            clients_per_site: count.div_ceil(sites * WATCHERS_PER_CLIENT),
            hidden_rate: count as f64 * rate * EVENT_COST,
            ..Plan::of(holds).with_stream(arrivals).with_script(Moves::pin_at_home([hall]))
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

struct Arrivals {
    hall: Object,
    sites: usize,
    left: usize,
    rate: f64,
}

impl Stream for Arrivals {
    fn rate(&self, at: f64) -> f64 {
        if at < 0.0 { self.rate } else { 1.0 }
    }

    fn next(&mut self, _at: f64, _: &mut Rng) -> Option<Job> {
        self.left = self.left.checked_sub(1)?;
        Some(Job { mode: Mode::Watch, ..Job::new(self.left % self.sites, self.hall, Call::Counts) })
    }
}

/// From each change's scheduled send until each watcher saw it, less the time on the network.
struct Delays {
    beyond_path: Latencies,
    watchers: usize,
}

impl Study for Delays {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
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

fn delay_ms(history: &History<'_>, change: &Sample, event: &Sample) -> f64 {
    let (map, owner) = (history.map, change.owner.unwrap_or(change.object.home));
    let one_way_ms = (map.rtt_ms(change.site, owner) + map.rtt_ms(owner, event.site)) / 2.0;
    let taken_ms = event.operation.ended.saturating_sub(change.due) as f64 / 1e3;
    taken_ms - one_way_ms - map.path_ms(owner, owner)
}
