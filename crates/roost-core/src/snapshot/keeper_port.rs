//! The node's end of its [keeper](super::keeper): the mail that waits, and when a job is due.

use std::cell::Cell;
use std::time::Duration;

use roost_api::runtime::DeployNumber;
use roost_raft::Shards;
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::collections::take_batch;
use roost_types::ids::NodeId;
use roost_types::time::{CopyMark, Instant, earliest};

use super::keeper::{Keeper, KeeperJob, KeeperMail, KeeperOutputs, KeeperReport, SnapshotStats};
use super::leads::{ShardLead, ShardLeads};

/// Mail that only counts demand waits this long for a job that is due anyway.
const DEMAND_WAITS: Duration = Duration::from_millis(25);

/// While this much waits, only watches' mail is taken. Streams recover from the rest as from a loss.
const MAX_MAIL_BYTES: usize = 32 << 20;
const MAIL_OVERHEAD_BYTES: usize = 256;

const STATS_EVERY: Duration = Duration::from_secs(1);

pub struct KeeperPort {
    /// `None` while it is out on a job.
    keeper: Option<Box<Keeper>>,
    mail: Vec<KeeperMail>,
    mail_bytes: usize,
    /// For the mail, or for the keeper's timers.
    due_at: Option<Instant>,
    /// As in the last [`KeeperReport`].
    push_at: Option<Instant>,
    /// These are as of the last job.
    made_at: Instant,
    leads: Vec<ShardLead>,
    known_deploy: DeployNumber,
    clock: CopyMark,
    /// For while the keeper is out.
    stats: Cell<SnapshotStats>,
    stats_due_at: Instant,
}

impl KeeperPort {
    pub fn new(keeper: Keeper) -> Self {
        Self {
            keeper: Some(Box::new(keeper)),
            mail: Vec::new(),
            mail_bytes: 0,
            due_at: None,
            push_at: None,
            made_at: Instant::default(),
            leads: Vec::new(),
            known_deploy: DeployNumber::default(),
            clock: CopyMark::default(),
            stats: Cell::default(),
            stats_due_at: Instant::default(),
        }
    }

    pub fn post(&mut self, now: Instant, mail: KeeperMail) {
        use KeeperMail::{Follow, Missed, Read, Rest, Unfollow, UsedInTurn};
        if self.mail_bytes >= MAX_MAIL_BYTES && !matches!(mail, Follow(..) | Rest(_) | Unfollow(_))
        {
            return;
        }
        let (due, bytes) = match &mail {
            Read { .. } | Missed(_) | UsedInTurn(..) => (now + DEMAND_WAITS, 0),
            KeeperMail::Stream(message) => (now, message.bytes()),
            KeeperMail::News(_, news) => (now, news.bytes()),
            KeeperMail::PackedNews(news) => (now, news.body.len()),
            _ => (now, 0),
        };
        self.mail_bytes += bytes.min(MAX_MAIL_BYTES) + MAIL_OVERHEAD_BYTES;
        self.due_at = earliest(self.due_at, due);
        self.mail.push(mail);
    }

    /// If not, the keeper needs no word of the requests that this node's shards get.
    pub fn is_feeding(&self) -> bool {
        self.push_at.is_some()
    }

    /// When the next job is due.
    pub fn wake_at(&self, cx: &Context, shards: &Shards) -> Option<Instant> {
        self.keeper.as_ref()?;
        let is_deposed = self.is_feeding() && !self.leads.iter().all(|lead| lead.lasts(shards));
        if is_deposed || self.known_deploy != cx.known_deploy.get() {
            return Some(Instant::default());
        }
        let push_at = self.push_at.filter(|_| shards.storage().tracker().has_touched());
        self.due_at.into_iter().chain(push_at).min()
    }

    /// Must be due.
    pub fn make_job(
        &mut self,
        cx: &Context,
        shards: &Shards,
        unresponsive: Vec<NodeId>,
    ) -> KeeperJob {
        let keeper = self.keeper.take().expect("no job is due while one is out");
        let (shards, view) = (ShardLeads::of(cx, shards), cx.view(&mut self.clock));
        self.leads.clone_from(&shards.leads);
        (self.made_at, self.known_deploy) = (cx.now.instant, cx.known_deploy.get());
        (self.due_at, self.mail_bytes) = (None, 0);
        let mail = take_batch(&mut self.mail);
        KeeperJob { keeper, now: cx.now, view, shards, unresponsive, mail }
    }

    pub fn on_report(&mut self, shards: &Shards, report: KeeperReport) -> KeeperOutputs {
        let KeeperReport { keeper, mut outputs, wake_at, push_at } = report;
        if self.stats_due_at <= self.made_at {
            self.stats_due_at = self.made_at + STATS_EVERY;
            self.stats.set(keeper.stats());
        }
        (self.keeper, self.push_at) = (Some(keeper), push_at);
        self.due_at = self.due_at.into_iter().chain(wake_at).min();
        let is_lost = |it: &&ShardLead| !it.lasts(shards) && !Bug::BatchOfLostLead.is_planted();
        for lost in self.leads.iter().filter(is_lost) {
            outputs.streamed.retain(|(_, message)| message.source() != Some(lost.shard));
        }
        outputs
    }

    pub fn validate(&self) {
        self.keeper.iter().for_each(|keeper| keeper.validate());
        assert!(self.mail.is_empty() || self.due_at.is_some(), "the mail waits for ever");
    }

    pub fn stats(&self) -> SnapshotStats {
        self.keeper.iter().for_each(|keeper| self.stats.set(keeper.stats()));
        self.stats.get()
    }
}
