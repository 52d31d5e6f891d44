//! The threads that send one phase's requests. Each has its own runtime and its own clients, so
//! they share nothing on the way to the cluster.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use roost_check::{Micros, Mode};
use roost_client::Protocol;
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;

use super::cores::on_part;
use super::dealer::Dealer;
use super::worker::{Order, TICK, Worker};
use crate::job::Job;
use crate::options::{MintToken, Options};
use crate::plan::Plan;
use crate::run::{Recorder, Run, SampleLog, Window};

/// A rate at which a thread has time to spare, and so sends on time.
const RATE_PER_THREAD: f64 = 10_000.0;
const MAX_THREADS: usize = 16;
const BATCH_JOBS: usize = 256;
const BATCH_SPAN: Micros = 20_000;
const BATCHES_AHEAD: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// Each request at its time, whatever became of earlier ones, until the window ends.
    OpenLoop(Window),
    /// As fast as the cluster answers.
    Bulk,
}

#[derive(Clone, Copy)]
pub struct Senders<'a> {
    pub run: &'a Arc<Run>,
    pub sample_log: &'a SampleLog,
    pub threads: usize,
    /// Those that a client chooses among.
    pub nodes_per_site: usize,
    pub clients_per_site: usize,
    /// If there are any, each of them in turn sends a request of the load.
    pub buyers_per_site: Option<usize>,
    pub mint_token: Option<&'a MintToken>,
    pub protocol: Protocol,
    pub patience: Duration,
    pub retries: bool,
    pub holds_back: bool,
    pub fresh_keys: bool,
    /// The tenant, if requests go to their objects' lanes.
    pub by_lane: Option<&'a str>,
}

impl<'a> Senders<'a> {
    /// Enough threads and clients for this generator's share of the plan.
    pub fn new(
        options: &'a Options,
        run: &'a Arc<Run>,
        sample_log: &'a SampleLog,
        plan: &Plan,
    ) -> Self {
        let (world, own_sites) = (&run.world, run.share.iter().flatten().count().max(1));
        let rate_at = |second| plan.streams.iter().map(|it| it.rate(f64::from(second))).sum();
        let highest = (0..options.seconds).map(rate_at).fold(0.0, f64::max) + plan.hidden_rate;
        let nodes_per_site = world.map.sites().map(|site| world.nodes_in(site).len()).max();
        let nodes_per_site = nodes_per_site.filter(|_| options.by_lane.is_none()).unwrap_or(1);
        // `roost dev` needs none, and earlier releases check none there, so their figures would not compare.
        let is_dev = world.cluster.nodes.iter().any(|node| node.process.is_some());
        let has_own_tokens = (plan.own_tokens || options.browsers.is_some()) && !is_dev;
        let mut senders = Self {
            run,
            sample_log,
            threads: 1,
            nodes_per_site,
            clients_per_site: plan.clients_per_site,
            buyers_per_site: options.browsers.map(|buyers| usize::from(buyers) * nodes_per_site),
            mint_token: options.mint_token.as_ref().filter(|_| has_own_tokens),
            by_lane: options.by_lane.as_deref(),
            protocol: options.protocol,
            patience: plan.patience,
            retries: plan.retries,
            holds_back: plan.holds_back,
            fresh_keys: plan.fresh_keys,
        };
        senders.grow_for(options, highest * own_sites as f64 / run.share.len() as f64);
        senders
    }

    /// Adds the threads and clients that it lacks to send so many requests a second.
    pub fn grow_for(&mut self, options: &Options, rate: f64) {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let enough = ((rate / RATE_PER_THREAD).ceil() as usize).min(cores - 1).min(MAX_THREADS);
        self.threads = options.threads.map_or(self.threads.max(enough), usize::from);
        let nodes = self.run.share.iter().flatten().count().max(1) * self.nodes_per_site;
        let connections = connections_for(rate / nodes as f64);
        let clients = options.connections.map_or(connections, usize::from) * self.nodes_per_site;
        self.clients_per_site =
            self.clients_per_site.max(clients).next_multiple_of(self.nodes_per_site);
    }

    /// Sends the jobs that belong to this generator's sites, and waits for their outcomes.
    pub fn send(&self, pace: Pace, jobs: impl Iterator<Item = (Micros, Job)>) -> Result<()> {
        thread::scope(|scope| {
            let start = |nth| {
                let (orders, inbox) = mpsc::channel(BATCHES_AHEAD);
                let recorder = self.sample_log.recorder();
                let work =
                    move || on_part(nth, self.threads + 1, || self.work(pace, inbox, recorder));
                (
                    orders,
                    thread::Builder::new()
                        .name("sender".into())
                        .spawn_scoped(scope, work)
                        .expect("a thread starts"),
                )
            };
            let (outboxes, workers): (Vec<_>, Vec<_>) = (0..self.threads).map(start).unzip();
            on_part(self.threads, self.threads + 1, || self.deal(pace, jobs, outboxes));
            workers.into_iter().try_for_each(|it| it.join().expect("a worker does not panic"))
        })
    }

    /// Stops early only if a worker has.
    fn deal(
        &self,
        pace: Pace,
        jobs: impl Iterator<Item = (Micros, Job)>,
        outboxes: Vec<mpsc::Sender<Vec<Order>>>,
    ) -> Option<()> {
        let mut batches: Vec<Vec<Order>> = outboxes.iter().map(|_| Vec::new()).collect();
        let flush = |batches: &mut [Vec<Order>]| {
            let mut pairs = outboxes.iter().zip(batches);
            pairs.try_for_each(|(to, batch)| to.blocking_send(std::mem::take(batch)).ok())
        };
        let mut dealer = Dealer::new(self.run.share.iter().flatten().count(), self.threads);
        let (mut batch_ends, began) = (0, self.run.clock.now());
        for (due, job) in jobs {
            let Some(rank) = self.run.share[job.site] else { continue };
            let (worker, nth) = match (pace, self.buyers_per_site) {
                _ if let Some(visit) = &job.visit => {
                    let others = self.clients_per_site.max(self.buyers_per_site.unwrap_or(0));
                    (visit.client % self.threads, Some(others + visit.client))
                }
                (Pace::OpenLoop(window), Some(buyers)) => {
                    let present = (buyers as f64 * share_present(due, began, window)).ceil();
                    dealer.deal_evenly(rank, (present as usize).max(1), buyers)
                }
                (Pace::OpenLoop(_), None) if job.mode != Mode::Watch => {
                    (dealer.deal_by_site(rank, due.div_ceil(TICK)), None)
                }
                _ => dealer.deal_evenly(rank, self.clients_per_site, self.clients_per_site),
            };
            if due > batch_ends || batches[worker].len() >= BATCH_JOBS {
                flush(&mut batches)?;
                batch_ends = due + BATCH_SPAN;
            }
            batches[worker].push(Order { due, nth, job });
        }
        flush(&mut batches)
    }

    fn work(
        &self,
        pace: Pace,
        inbox: mpsc::Receiver<Vec<Order>>,
        recorder: Recorder,
    ) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(unconstrained(async {
            tokio::select! {
                biased;
                () = self.run.live.interrupted() => bail!("interrupted"),
                finished = Worker::new(self, recorder)?.work(pace, inbox) => finished,
            }
        }))
    }
}

/// Buyers connect over the first two thirds of the warm-up, so that no handshake is measured.
fn share_present(due: Micros, began: Micros, window: Window) -> f64 {
    let arriving = window.start.saturating_sub(began).max(1) as f64 * 2.0 / 3.0;
    (due.saturating_sub(began) as f64 / arriving).min(1.0)
}

/// Enough for a node at this rate to use all its client threads, and to load them evenly.
fn connections_for(node_rate: f64) -> usize {
    match node_rate {
        ..4_000.0 => 1,
        ..15_000.0 => 3,
        ..150_000.0 => 6,
        _ => 24,
    }
}
