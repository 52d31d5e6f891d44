//! Runs the on-sale on a cluster whose time is simulated, with the same traffic, slow links,
//! checks and figures as on a real one.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use fastrand::Rng;
use foldhash::HashMap;
use roost_check::{Micros, Operation, Outcome, Reply};
use roost_core::cluster::{Noise, Topology};

use crate::analysis::{self, Analysis};
use crate::engine::{ReadBack, Schedule, THOUGHT};
use crate::faults::SLOW_RTT_MS;
use crate::job::{Job, Sample};
use crate::run::{Recorder, SampleLog, Window};
use crate::workloads::OnSale;
use crate::world::{Geography, Site};

/// Objects are set up and read back at this multiple of the run's rate.
const BULK_SPEED: f64 = 0.5;
/// Longer than a gateway may take to answer.
const PATIENCE: Micros = 6_000_000;

/// A cluster that moves only when it is told to. Sites are numbered as in its topology.
pub trait Simulated {
    fn now(&self) -> Micros;

    /// Sends the job's call through a node of its site, and returns a name for the request.
    fn begin(&mut self, id: &str, job: &Job, key: Option<u32>) -> u64;

    /// Runs until `time` or until some requests end, and gives each with its owner's site.
    fn run_until(&mut self, time: Micros) -> Vec<(u64, Option<Site>, Outcome)>;

    /// Replaces the set of slow links.
    fn slow(&mut self, links: &[[Site; 2]], rtt_ms: f64);

    fn noise(&mut self, noise: Noise);

    /// Called as measuring starts, and again as it ends.
    fn mark(&mut self);
}

pub struct Rehearsal<'a> {
    pub sale: &'a OnSale,
    pub topology: &'a Topology,
    pub rate: f64,
    pub warmup: f64,
    pub seconds: f64,
    pub seed: u64,
    pub history: Option<&'a Path>,
}

impl Rehearsal<'_> {
    pub fn run(&self, cluster: &mut impl Simulated) -> Result<analysis::Outcome> {
        let map = &Geography::new(self.topology, |_| true)?;
        let (span, mut rng) = ([-self.warmup, self.seconds], Rng::with_seed(self.seed));
        let buyers = self.sale.buyers_in(map, self.rate, span, &mut rng);
        let busy = buyers.busy_sites();
        let mut plan = self.sale.plan_in(map, span, buyers.stream, &busy, &mut rng);
        let (sample_log, mut read_back) = (SampleLog::new()?, ReadBack::default());
        let mut clients = Clients::new(cluster, map, sample_log.recorder());

        let setup = plan.streams.iter().flat_map(|stream| stream.setup());
        clients.send_all(setup.inspect(|job| read_back.note(job)), self.rate * BULK_SPEED);
        let start = clients.cluster.now() + (self.warmup * 1e6) as Micros;
        let window = Window { start, end: start + (self.seconds * 1e6) as Micros };
        clients.cluster.noise(plan.noise.unwrap_or_default());
        let (mut spell, mut is_measuring) = (None, false);
        for (second, job) in Schedule::new(&mut plan.streams, span[0], span[1], rng) {
            clients.wait_until(window.at(second));
            if std::mem::replace(&mut spell, plan.slow_links.spell_at(second)) != spell {
                clients.cluster.slow(plan.slow_links.links_at(second), SLOW_RTT_MS);
            }
            if std::mem::replace(&mut is_measuring, second >= 0.0) != is_measuring {
                clients.cluster.mark();
            }
            read_back.note(&job);
            clients.send(job);
        }
        clients.cluster.mark();
        clients.cluster.slow(&[], SLOW_RTT_MS);
        clients.finish();
        clients.send_all(read_back.into_jobs(), self.rate * BULK_SPEED);
        drop(clients);

        let slow_links = &plan.slow_links;
        let analysis = Analysis { map, run: RUN, window, slow_links, clock_error: 0, usage: None };
        analysis.of(sample_log.finish()?, None, self.history)
    }
}

const RUN: &str = "sim";

/// One session in each site. Each write has a fresh key, and nothing is retried.
struct Clients<'a, C> {
    cluster: &'a mut C,
    map: &'a Geography,
    recorder: Recorder,
    open: HashMap<u64, (Job, Micros)>,
    /// Calls that follow from earlier ones, by when they are due and that one's name.
    sequels: BTreeMap<(Micros, u64), Job>,
    keys: u32,
}

impl<'a, C: Simulated> Clients<'a, C> {
    fn new(cluster: &'a mut C, map: &'a Geography, recorder: Recorder) -> Self {
        Self { cluster, map, recorder, open: HashMap::default(), sequels: BTreeMap::new(), keys: 0 }
    }

    fn send(&mut self, job: Job) {
        self.keys += 1;
        let key = (!job.call.is_read_only()).then_some(self.keys);
        let request = self.cluster.begin(&job.object.id(RUN, self.map), &job, key);
        self.open.insert(request, (job, self.cluster.now()));
    }

    fn send_all(&mut self, jobs: impl Iterator<Item = Job>, rate: f64) {
        let start = self.cluster.now();
        for (nth, job) in jobs.enumerate() {
            self.wait_until(start + (nth as f64 / rate * 1e6) as Micros);
            self.send(job);
        }
        self.finish();
    }

    /// Waits until every request, and whatever follows from it, has ended.
    fn finish(&mut self) {
        let deadline = self.cluster.now() + 2 * PATIENCE;
        while !(self.open.is_empty() && self.sequels.is_empty()) {
            assert!(self.cluster.now() < deadline, "a gateway never answered");
            self.wait_until(self.cluster.now() + 10_000);
        }
    }

    fn wait_until(&mut self, time: Micros) {
        while self.cluster.now() < time {
            let next = self.sequels.keys().next().map_or(time, |(due, _)| time.min(*due));
            for (request, owner, outcome) in self.cluster.run_until(next) {
                self.end(request, owner, outcome);
            }
            let now = self.cluster.now();
            while let Some(due) = self.sequels.first_entry().filter(|it| it.key().0 <= now) {
                let job = due.remove();
                self.send(job);
            }
        }
    }

    fn end(&mut self, request: u64, owner: Option<Site>, outcome: Outcome) {
        let (job, sent) = self.open.remove(&request).expect("it was begun");
        let ended = self.cluster.now();
        let succeeded = matches!(&outcome, Outcome::Answered { reply, .. } if !matches!(reply, Reply::Refused(_)));
        if let Some(call) = job.then.clone().filter(|_| succeeded) {
            let due = ended + THOUGHT.as_micros() as Micros;
            self.sequels.insert((due, request), Job { call, then: None, ..job });
        }
        let Job { site, object, call, mode, .. } = job;
        let session = Some(site as u32);
        let operation = Operation { call, mode, session, key: None, sent, ended, outcome };
        self.recorder.record(&Sample {
            object,
            site,
            due: sent,
            owner,
            operation,
            is_unsent: false,
        });
    }
}
