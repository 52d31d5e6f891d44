//! One thread that sends requests and records their answers.
//!
//! It sends in rounds. All of a site's requests in one round go by one client, and so in one packet,
//! since a write to a socket costs more than a request. The later it is, the larger its rounds.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use roost_check::{Micros, Mode};
use tokio::sync::mpsc;

use super::caller::Caller;
use super::senders::{Pace, Senders};
use super::visit::Buyer;
use crate::job::Job;
use crate::run::{Recorder, Timer};
use crate::world::Site;

/// Requests that fall due in one tick leave at its end, and the wait counts in their latency.
pub const TICK: Micros = 100;
/// A thread that has fallen behind reads answers after this many requests.
const ROUND_JOBS: usize = 64;
/// Requests that one thread keeps in flight at most. Beyond it they are recorded as unsent.
const MAX_IN_FLIGHT: usize = 50_000;
/// Requests in flight for each client while objects are set up or read back.
const BULK_IN_FLIGHT: usize = 64;
/// How long watches stay open after the load, so that the last change can reach them.
const WATCH_GRACE: Duration = Duration::from_secs(3);

pub struct Order {
    pub due: Micros,
    /// Which of the site's clients, unless it is the one whose turn it is.
    pub nth: Option<usize>,
    pub job: Job,
}

pub struct Worker<'a> {
    senders: &'a Senders<'a>,
    timer: Timer,
    recorder: Rc<RefCell<Recorder>>,
    callers: HashMap<(Site, usize), Rc<Caller>>,
    open: Open,
    round: Round,
    /// For each site, the last round in which it sent, and the client that did.
    turns: Vec<(u64, usize)>,
}

#[derive(Default)]
struct Round {
    number: u64,
    began: Micros,
    jobs: usize,
}

/// The worker polls these itself, so that it takes every answer before it sends more. As tasks they
/// would get a fixed share of its time, and a late worker would bury itself in requests.
#[derive(Default)]
struct Open {
    calls: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    watches: FuturesUnordered<LocalBoxFuture<'static, ()>>,
}

impl Open {
    async fn run_during<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        poll_fn(|cx| {
            for futures in [&mut self.calls, &mut self.watches] {
                while futures.poll_next_unpin(cx) == Poll::Ready(Some(())) {}
            }
            wait.as_mut().poll(cx)
        })
        .await
    }
}

impl<'a> Worker<'a> {
    pub fn new(senders: &'a Senders<'a>, recorder: Recorder) -> Result<Self> {
        Ok(Self {
            senders,
            timer: Timer::new()?,
            recorder: Rc::new(RefCell::new(recorder)),
            callers: HashMap::default(),
            open: Open::default(),
            round: Round::default(),
            turns: vec![(0, 0); senders.run.share.len()],
        })
    }

    pub async fn work(mut self, pace: Pace, mut inbox: mpsc::Receiver<Vec<Order>>) -> Result<()> {
        while let Some(batch) = self.open.run_during(inbox.recv()).await {
            for order in batch {
                self.start(pace, order).await?;
            }
        }
        let calls = std::mem::take(&mut self.open.calls);
        self.open.run_during(calls.count()).await;
        if let (Pace::OpenLoop(window), false) = (pace, self.open.watches.is_empty()) {
            let rest = self.senders.run.clock.until(window.end) + WATCH_GRACE;
            self.open.run_during(tokio::time::sleep(rest)).await;
        }
        Ok(())
    }

    async fn start(&mut self, pace: Pace, Order { mut due, nth, mut job }: Order) -> Result<()> {
        if due > self.round.began || self.round.jobs >= ROUND_JOBS {
            self.begin_round(due).await?;
        }
        self.round.jobs += 1;
        let nth = nth.unwrap_or_else(|| self.client_in_turn(job.site));
        let (caller, Open { calls, watches }) = (self.caller(job.site, nth)?, &mut self.open);
        if pace == Pace::Bulk {
            if calls.len() >= BULK_IN_FLIGHT * self.callers.len() {
                calls.next().await;
            }
            due = self.senders.run.clock.now();
        }
        if job.mode == Mode::Watch {
            watches.push(Box::pin(async move { caller.watch(job).await }));
        } else if calls.len() >= MAX_IN_FLIGHT {
            caller.give_up(&job, due);
        } else if let (Pace::OpenLoop(window), Some(visit)) = (pace, job.visit.take()) {
            let (closes, patience) = (window.end, self.senders.patience);
            calls.push(Box::pin(async move {
                Buyer { caller: &caller, join: job, visit: *visit, closes, patience }
                    .attend(due)
                    .await;
            }));
        } else {
            calls.push(Box::pin(async move { caller.perform(job, due).await }));
        }
        Ok(())
    }

    /// Lets the last round's requests leave and answers be read, and waits until `due`.
    async fn begin_round(&mut self, due: Micros) -> Result<()> {
        let clock = &self.senders.run.clock;
        let wait = async {
            tokio::task::yield_now().await;
            self.timer.wait_until(clock, due.next_multiple_of(TICK)).await
        };
        self.open.run_during(wait).await?;
        self.round = Round { number: self.round.number + 1, began: clock.now(), jobs: 0 };
        Ok(())
    }

    fn client_in_turn(&mut self, site: Site) -> usize {
        let (round, nth) = &mut self.turns[site];
        if std::mem::replace(round, self.round.number) != self.round.number {
            *nth = (*nth + 1) % self.senders.clients_per_site;
        }
        *nth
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
        let mut client = client.protocol(protocol).patience(patience);
        if let Some(mint) = self.senders.mint_token {
            client = client.token(mint(&format!("buyer-{site}-{nth}"))?);
        }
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
