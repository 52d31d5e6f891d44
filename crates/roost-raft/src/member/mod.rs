//! What a member of a shard has and does in every role: its persistent state, whether it is
//! confirmed, and the messages that tell others about either.

mod confirmation;
mod continuity;
mod emptied;
mod left_behind;
mod removal;
mod vouching;

use std::time::Duration;

use roost_storage::RecordSeq;
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId, Term};
use roost_types::wire::raft::{LogPosition, RaftMessage, Rpc, Trust};

use self::confirmation::Confirmation;
pub use self::continuity::Service;
use self::emptied::EmptiedMark;
use crate::host::{Host, ReplicaOutput};
use crate::log::{PersistentState, StateChange};
use crate::roster;
use crate::timing::SLACK;

pub struct Member {
    pub state: PersistentState,
    confirmation: Confirmation,
    emptied: EmptiedMark,
    /// The current term is durable once this record is.
    term_record: RecordSeq,
    has_forked: bool,
    /// The last generation of terms for which it has looked for abandoned writes.
    tail_reviewed_in: u64,
    last_service: Option<Service>,
}

impl Member {
    pub fn new(state: PersistentState) -> Self {
        let (confirmation, emptied) = (Confirmation::new(), EmptiedMark::default());
        Self {
            state,
            confirmation,
            emptied,
            term_record: RecordSeq::default(),
            has_forked: false,
            tail_reviewed_in: 0,
            last_service: None,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self.confirmation, Confirmation::Confirmed)
    }

    pub fn is_readable(&self) -> bool {
        self.is_confirmed() && self.state.is_whole()
    }

    pub fn trust(&self, cx: &Context) -> Trust {
        if self.is_confirmed() {
            Trust::Confirmed
        } else if self.emptied.is_set(cx, &self.state) {
            Trust::Blank
        } else {
            Trust::Unconfirmed
        }
    }

    /// Must come before it takes anything from a leader.
    pub fn remember_if_empty(&mut self, cx: &Context, host: &mut Host<'_>) {
        if !self.is_confirmed() {
            self.emptied.set_if_empty(cx, host.storage, &mut self.state);
        }
    }

    /// Whether a log that ends there lacks an entry which the map says is committed.
    pub fn is_before_landmark(&self, cx: &Context, last: LogPosition) -> bool {
        last < roster::landmark(&cx.map, self.state.shard) && !Bug::IgnoredLandmark.is_planted()
    }

    pub fn can_stand(&self, cx: &Context) -> bool {
        self.state.is_whole() && self.state.sides().any(|side| side.contains(&cx.me))
    }

    pub fn succession(&self, cx: &Context) -> Vec<NodeId> {
        roster::succession(&cx.map, self.state.shard, &self.state.log().membership().voters)
    }

    /// How long it should take to ask every voter and hear back.
    pub fn exchange_time(&self, cx: &Context) -> Duration {
        let voters = self.state.log().membership().voters.iter();
        let rtts = voters.map(|&node| roster::direct_rtt(&cx.map, cx.me, node));
        SLACK + rtts.max().unwrap_or_default()
    }

    /// Those whose time lets them lead, if it is a wide shard. No metro has a quorum of its voters,
    /// so one whose time has gone wrong follows, but serves no object.
    pub fn fit_leaders(&self, cx: &Context) -> Option<Vec<NodeId>> {
        (cx.map.is_wide(self.state.shard) && !Bug::ForeignWideLeader.is_planted()).then(|| {
            let voters = self.state.log().membership().voters.iter().copied();
            cx.clock
                .on_time_among(&Vec::from_iter(voters.filter(|&it| !roster::is_lost(&cx.map, it))))
        })
    }

    pub fn awaits_its_anchor(&self, cx: &Context) -> bool {
        roster::awaits_anchor(cx, self.state.shard)
    }

    pub fn send(&self, host: &mut Host<'_>, to: NodeId, body: Rpc) {
        host.outbox.push(ReplicaOutput::Send(to, self.message(body)));
    }

    /// Sends once the current term is on disk, so that a restart cannot vote in it again.
    pub fn send_once_synced(&self, host: &mut Host<'_>, to: NodeId, body: Rpc) {
        host.outbox.push(ReplicaOutput::SendOnceSynced(self.term_record, to, self.message(body)));
    }

    pub fn is_term_synced(&self, host: &Host<'_>) -> bool {
        self.term_record <= host.storage.synced()
    }

    fn message(&self, body: Rpc) -> RaftMessage {
        RaftMessage { shard: self.state.shard, term: self.state.term(), body }
    }

    pub fn enter_term(&mut self, host: &mut Host<'_>, term: Term) {
        assert!(term > self.state.term(), "shard {} would go back a term", self.state.shard);
        if term.generation() > self.state.term().generation() {
            (self.confirmation, self.state.attested) = (Confirmation::NONE, Default::default());
        }
        self.term_record = self.state.record(host.storage, StateChange::Term(term));
    }

    /// Returns whether more of the log is durable now.
    pub fn on_synced(&mut self, cx: &Context, host: &mut Host<'_>) -> bool {
        let was_durable = self.state.durable();
        self.state.on_synced(host.storage.synced());
        let has_advanced = self.state.durable() != was_durable;
        if has_advanced || self.emptied.is_clearing() {
            self.confirm_by_log(cx, host);
        }
        has_advanced
    }

    /// Applies the log through `index`. Returns whether a membership was among the entries.
    pub fn commit_through(&mut self, cx: &Context, host: &mut Host<'_>, index: LogIndex) -> bool {
        let has_members = self.state.commit_through(host.storage, index);
        self.confirm_by_log(cx, host);
        has_members
    }

    fn confirm_by_log(&mut self, cx: &Context, host: &mut Host<'_>) {
        if self.confirmation.is_proved_by_log(cx, &self.state)
            && self.emptied.clear(host.storage, &mut self.state)
        {
            tracing::debug!(shard = %self.state.shard, "confirmed");
            self.confirmation = Confirmation::Confirmed;
        }
    }

    pub fn validate(&self) {
        self.state.validate();
        self.confirmation.validate(&self.state);
    }
}
