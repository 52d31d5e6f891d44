//! The on-sale, during which a site full of objects and one more machine are lost.

use anyhow::{Result, ensure};
use fastrand::Rng;
use roost_check::{Call, Class};

use super::OnSale;
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::faults::Losses;
use crate::job::{Job, Object};
use crate::options::within;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::{Site, pick};

const ORPHANS: char = 'o';
const IDLE_RATE: f64 = 100.0;

#[derive(Debug, clap::Args)]
pub struct SiteLoss {
    #[command(flatten)]
    on_sale: OnSale,
    /// Carts in the doomed site, besides its part of the on-sale
    #[arg(long, default_value_t = 35_000, value_parser = clap::value_parser!(u32).range(1..))]
    orphans: u32,
    /// The second at which the site and one machine of its nearest neighbour are lost
    #[arg(long, value_name = "SECOND", default_value_t = 5.0, value_parser = within(0.0..=86_400.0))]
    lose_at: f64,
    /// Write to every one of those carts within about this long of the loss
    #[arg(long, value_name = "SECONDS", default_value_t = 1.0, value_parser = within(0.1..=3_600.0))]
    sweep: f64,
    /// Also lose the second-nearest neighbour at this second, which must leave time for repair
    #[arg(long, value_name = "SECOND", value_parser = within(0.0..=86_400.0))]
    lose_another_at: Option<f64>,
    /// Freeze the nodes instead of destroying them, so that they fall silent and close nothing
    #[arg(long, conflicts_with = "outside")]
    freeze: bool,
    /// Touch no process: something else destroys this site, at `--lose-at` if it can
    #[arg(long, value_name = "SITE", conflicts_with = "lose_another_at")]
    outside: Option<String>,
}

impl Workload for SiteLoss {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let last = self.lose_another_at.unwrap_or(0.0).max(self.lose_at + self.sweep);
        ensure!(last + 1.0 < brief.seconds, "--seconds must run well past second {last}");
        let (world, (mut plan, busy)) = (brief.world, self.on_sale.plan_with_busy_sites(brief));
        let site = self.outside.as_ref().map_or(Ok(busy[0]), |name| world.map.named(name))?;
        let neighbours = world.map.neighbours(site);
        if self.outside.is_none() {
            let mut nodes = world.node_numbers_in(site);
            nodes.push(world.node_numbers_in(neighbours[0])[0]);
            let another = self.lose_another_at.map(|at| (at, world.node_numbers_in(neighbours[1])));
            let schedule = std::iter::once((self.lose_at, nodes)).chain(another).collect();
            plan = plan.with_script(Losses::new(world, schedule)?.by_freezing(self.freeze));
        }
        let orphans = Orphans {
            site,
            callers: neighbours.iter().copied().skip(1).take(3).collect(),
            count: self.orphans,
            swept: 0,
            lose_at: self.lose_at,
            sweep_rate: f64::from(self.orphans) / self.sweep,
        };
        let study = Recovery { site, lose_at: self.lose_at, ..Recovery::default() };
        Ok(plan.with_stream(orphans).with_study(study))
    }
}

/// The doomed site's carts, each written once more as soon as the site is lost.
struct Orphans {
    site: Site,
    callers: Vec<Site>,
    count: u32,
    swept: u32,
    lose_at: f64,
    sweep_rate: f64,
}

impl Orphans {
    fn add(&self, site: Site, number: u32) -> Job {
        let cart = Object::new(Class::Cart, ORPHANS, number, self.site).minted();
        Job::new(site, cart, Call::Add { item: 0, qty: 1 })
    }

    fn sweeping(&self, at: f64) -> bool {
        at >= self.lose_at && self.swept < self.count
    }
}

impl Stream for Orphans {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        Box::new((0..self.count).map(|number| self.add(self.site, number)))
    }

    fn rate(&self, at: f64) -> f64 {
        if self.sweeping(at) { self.sweep_rate } else { IDLE_RATE }
    }

    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job> {
        let sweeping = self.sweeping(at);
        self.swept += u32::from(sweeping);
        sweeping.then(|| self.add(pick(&self.callers, rng), self.swept - 1))
    }
}

#[derive(Default)]
struct Recovery {
    site: Site,
    lose_at: f64,
    all_answered: f64,
    longest_wait_ms: f64,
    /// Near writes to the neighbours' objects in the second after the loss, by the users of the two
    /// sites that lost nodes, and by all others.
    displaced_users: Latencies,
    other_users: Latencies,
    /// The same of all users, in the two seconds after that, and from then on.
    later: [Latencies; 3],
}

impl Recovery {
    fn split_by_user(&mut self, history: &History<'_>) {
        let struck = [self.site, history.map.neighbours(self.site)[0]];
        for (sample, reach) in history.measured() {
            let since_loss = history.window.second_of(sample.due) - self.lose_at;
            if reach.is_near_write(sample) && (0.0..1.0).contains(&since_loss) {
                let users = match struck.contains(&sample.site) {
                    true => &mut self.displaced_users,
                    false => &mut self.other_users,
                };
                users.add(sample.latency_ms());
            } else if reach.is_near_write(sample) && since_loss >= 1.0 {
                self.later[(since_loss as usize).min(3) - 1].add(sample.latency_ms());
            }
        }
    }
}

impl Study for Recovery {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let (map, window) = (history.map, history.window);
        let lost_at = window.at(self.lose_at);
        // The first answers of an object that is born later name its home's successor.
        let is_older = history.samples[0].operation.ended < lost_at;
        let owner = if is_older { history.owner_at(lost_at) } else { history.object().home };
        if history.object().family == ORPHANS {
            for (sample, _) in history.measured() {
                let answered = window.second_of(sample.due) + sample.latency_ms() / 1e3;
                self.all_answered = self.all_answered.max(answered - self.lose_at);
                self.longest_wait_ms = self.longest_wait_ms.max(sample.latency_ms());
            }
        }
        let group = match map.neighbours(self.site).iter().position(|site| *site == owner) {
            None => "the lost site's objects",
            Some(0) => "objects beside the lost machine",
            Some(nth) if nth < 4 || map.is_near(owner, self.site) => {
                self.split_by_user(history);
                "the neighbours' objects"
            }
            Some(_) => "other regions' objects",
        };
        Some(group.to_owned())
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        let split = |users: &str, latencies: &Latencies| {
            let name = format!("the neighbours' near writes in the next second, p99 ms, {users}");
            (name, latencies.quantile_ms(0.99))
        };
        let later = ["in second 2", "in second 3", "later"].iter().zip(&self.later);
        let later = later.filter(|(_, it)| it.count() > 0).map(|(when, it)| {
            (format!("the neighbours' near writes, p99 ms, {when}"), it.quantile_ms(0.99))
        });
        let first = [
            split("users of the struck sites", &self.displaced_users),
            split("other users", &self.other_users),
            ("seconds until every orphan had answered".to_owned(), self.all_answered),
            ("longest wait for an orphan, ms".to_owned(), self.longest_wait_ms),
        ];
        first.into_iter().chain(later).collect()
    }
}
