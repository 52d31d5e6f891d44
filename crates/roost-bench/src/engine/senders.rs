//! The threads that send one phase's requests. Each has its own runtime and its own clients, so
//! they share nothing on the way to the cluster.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use foldhash::HashMap;
use roost_check::{Micros, Mode};
use roost_client::Protocol;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::caller::Caller;
use crate::job::Job;
use crate::options::Options;
use crate::plan::Plan;
use crate::run::{Recorder, Run, SampleLog, Timer};
use crate::world::Site;

/// A rate at which a thread is mostly idle, and so sends on time.
const RATE_PER_THREAD: f64 = 25_000.0;
const RATE_PER_CONNECTION: f64 = 2_500.0;
/// To each node. They divide evenly among one, two, three, four or six client threads.
const MAX_CONNECTIONS: usize = 12;
/// A site's requests that fall due in one tick leave at its end, in one packet. Waking and writing
/// for each would cost more than all the rest. The wait counts in their latency.
const TICK: Micros = 100;
/// Requests that one thread keeps in flight at most. Beyond it they are recorded as unsent.
const MAX_IN_FLIGHT: usize = 50_000;
/// Requests in flight for each client while objects are set up or read back.
const BULK_IN_FLIGHT: usize = 64;
const BATCH_JOBS: usize = 256;
const BATCH_SPAN: Micros = 20_000;
const BATCHES_AHEAD: usize = 32;
/// How long watches stay open after the load, so that the last change can reach them.
const WATCH_GRACE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// Each request at its time, whatever became of earlier ones, until `end`.
    OpenLoop { end: Micros },
    /// As fast as the cluster answers.
    Bulk,
}

#[derive(Clone, Copy)]
pub struct Senders<'a> {
    pub run: &'a Arc<Run>,
    pub sample_log: &'a SampleLog,
    pub threads: usize,
    pub clients_per_site: usize,
    pub protocol: Protocol,
    pub patience: Duration,
    pub retries: bool,
    pub holds_back: bool,
    pub fresh_keys: bool,
    /// The tenant, if requests go to their objects' lanes.
    pub by_lane: Option<&'a str>,
}

struct Order {
    due: Micros,
    /// Which of the site's clients.
    nth: usize,
    job: Job,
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
        let own_rate = highest * own_sites as f64 / run.share.len() as f64;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let enough = ((own_rate / RATE_PER_THREAD).ceil() as usize).min(cores - 1).max(1);
        let threads = options.threads.map_or(enough, usize::from);
        let nodes_per_site = world.map.sites().map(|site| world.nodes_in(site).len()).max();
        let nodes_per_site = nodes_per_site.filter(|_| options.by_lane.is_none()).unwrap_or(1);
        let node_rate = own_rate / (own_sites * nodes_per_site) as f64;
        let enough = ((node_rate / RATE_PER_CONNECTION).ceil() as usize).min(MAX_CONNECTIONS);
        let connections = options.connections.map_or(enough, usize::from) * nodes_per_site;
        let clients = plan.clients_per_site.max(threads.div_ceil(own_sites)).max(connections);
        Self {
            run,
            sample_log,
            threads,
            clients_per_site: clients.next_multiple_of(nodes_per_site),
            by_lane: options.by_lane.as_deref(),
            protocol: options.protocol,
            patience: plan.patience,
            retries: plan.retries,
            holds_back: plan.holds_back,
            fresh_keys: plan.fresh_keys,
        }
    }

    /// Sends the jobs that belong to this generator's sites, and waits for their outcomes.
    pub fn send(&self, pace: Pace, jobs: impl Iterator<Item = (Micros, Job)>) -> Result<()> {
        std::thread::scope(|scope| {
            let start = |_| {
                let (orders, inbox) = mpsc::channel(BATCHES_AHEAD);
                let recorder = self.sample_log.recorder();
                (orders, scope.spawn(move || self.work(pace, inbox, recorder)))
            };
            let (outboxes, workers): (Vec<_>, Vec<_>) = (0..self.threads).map(start).unzip();
            self.deal(pace, jobs, outboxes);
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
        let own_sites = self.run.share.iter().flatten().count();
        // For each site, the tick of its last job, and how often its clients have taken turns.
        let mut turns = vec![(0, 0); own_sites];
        let mut batch_ends = 0;
        for (due, job) in jobs {
            let Some(rank) = self.run.share[job.site] else { continue };
            let ((last_tick, turn), tick) = (&mut turns[rank], due.div_ceil(TICK));
            let is_new_tick = std::mem::replace(last_tick, tick) != tick;
            *turn += usize::from(is_new_tick || pace == Pace::Bulk || job.mode == Mode::Watch);
            let nth = *turn % self.clients_per_site;
            let worker = (nth * own_sites + rank) % self.threads;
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
        let tasks = tokio::task::LocalSet::new();
        tasks.block_on(&runtime, async {
            let worker = Worker {
                senders: self,
                timer: Timer::new()?,
                recorder: Rc::new(RefCell::new(recorder)),
                callers: HashMap::default(),
                calls: JoinSet::new(),
                watches: JoinSet::new(),
            };
            tokio::select! {
                finished = worker.work(pace, inbox) => finished,
                () = self.run.live.interrupted() => bail!("interrupted"),
            }
        })
    }
}

struct Worker<'a> {
    senders: &'a Senders<'a>,
    timer: Timer,
    recorder: Rc<RefCell<Recorder>>,
    callers: HashMap<(Site, usize), Rc<Caller>>,
    calls: JoinSet<()>,
    watches: JoinSet<()>,
}

impl Worker<'_> {
    async fn work(mut self, pace: Pace, mut inbox: mpsc::Receiver<Vec<Order>>) -> Result<()> {
        while let Some(batch) = inbox.recv().await {
            for order in batch {
                self.start(pace, order).await?;
            }
        }
        self.calls.join_all().await;
        if let (Pace::OpenLoop { end }, false) = (pace, self.watches.is_empty()) {
            tokio::time::sleep(self.senders.run.clock.until(end) + WATCH_GRACE).await;
        }
        self.watches.shutdown().await;
        Ok(())
    }

    async fn start(&mut self, pace: Pace, Order { mut due, nth, job }: Order) -> Result<()> {
        let (caller, clock) = (self.caller(job.site, nth)?, &self.senders.run.clock);
        while self.calls.try_join_next().transpose()?.is_some() {}
        if pace != Pace::Bulk {
            self.timer.wait_until(clock, due.next_multiple_of(TICK)).await?;
        } else {
            if self.calls.len() >= BULK_IN_FLIGHT * self.callers.len() {
                self.calls.join_next().await.transpose()?;
            }
            due = clock.now();
        }
        if job.mode == Mode::Watch {
            self.watches.spawn_local(async move { caller.watch(job).await });
        } else if self.calls.len() < MAX_IN_FLIGHT {
            self.calls.spawn_local(async move { caller.perform(job, due).await });
        } else {
            caller.give_up(&job, due);
        }
        // A worker that has fallen behind never waits for its timer, and must still read answers.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    fn caller(&mut self, site: Site, nth: usize) -> Result<Rc<Caller>> {
        if let Some(caller) = self.callers.get(&(site, nth)) {
            return Ok(caller.clone());
        }
        let Senders { run, protocol, patience, retries, holds_back, by_lane, .. } = *self.senders;
        let client = match by_lane {
            Some(tenant) => {
                run.world.client_in(site, 0).by_lane(run.world.nodes_in(site).len(), tenant)
            }
            None => run.world.client_in(site, nth),
        };
        let client = client.protocol(protocol).patience(patience);
        let client = if holds_back { client } else { client.without_holding_back() };
        let caller = Rc::new(Caller {
            run: run.clone(),
            client: if retries { client } else { client.without_retries() }.build()?,
            session: run.new_session(),
            fresh_keys: self.senders.fresh_keys,
            recorder: self.recorder.clone(),
        });
        self.callers.insert((site, nth), caller.clone());
        Ok(caller)
    }
}
