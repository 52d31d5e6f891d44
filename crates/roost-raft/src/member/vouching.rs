//! A member's part in [clean stops](crate::stop): its own, and those that it attests.

use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::wire::raft::{Rpc, SenderInfo, StopMessage, StopReceipt};

use super::Member;
use crate::host::Host;
use crate::roster;
use crate::timing::PROMISE;

impl Member {
    /// Warns the other members, any of which may lead by the time that this one falls silent.
    pub fn give_notice(&self, host: &mut Host<'_>) {
        let me = host.view.me;
        for node in self.state.log().membership().nodes().filter(|&node| node != me) {
            self.send(host, node, Rpc::Stop(StopMessage::Leaving));
        }
    }

    /// Tells the other voters that this member is stopping. Returns false if they could not
    /// attest that.
    pub fn announce_stop(&self, host: &mut Host<'_>) -> bool {
        let Some(voters) = self.steady_voters(host.view.me) else { return false };
        let me = host.view.me;
        for &voter in voters.iter().filter(|&&voter| voter != me) {
            self.send(host, voter, Rpc::Stop(StopMessage::Stopping { voters: voters.to_vec() }));
        }
        true
    }

    /// Called while it knows no leader. It first waits out what the stopped incarnation promised.
    pub fn ask_for_vouchers(&self, cx: &Context, host: &mut Host<'_>) {
        if !self.is_confirmed() && cx.now.instant >= host.view.started + PROMISE {
            for (&attester, &receipt) in self.state.receipts() {
                self.send(host, attester, Rpc::Stop(StopMessage::Resuming(receipt)));
            }
            if !self.state.receipts().is_empty() {
                let voters = &self.state.log().membership().voters;
                for &voter in voters.iter().filter(|&&voter| voter != cx.me) {
                    let question = StopMessage::Seconding { voters: voters.clone() };
                    self.send(host, voter, Rpc::Stop(question));
                }
            }
        }
    }

    pub fn on_stop_message(
        &mut self,
        cx: &mut Context,
        host: &mut Host<'_>,
        from: SenderInfo,
        message: StopMessage,
    ) {
        let answer = match message {
            StopMessage::Leaving => {
                let (log, is_settled) = (self.state.log(), self.state.is_settled());
                (is_settled && !log.membership().is_joint())
                    .then(|| StopMessage::Noted(from.incarnation, log.membership_index()))
            }
            StopMessage::Stopping { voters } => self.attester(cx, from, &voters),
            StopMessage::Resuming(receipt) => {
                let vouches = self.state.attested.vouch(from.node, from.incarnation, receipt);
                vouches.then_some(StopMessage::Vouched(from.incarnation))
            }
            StopMessage::Vouched(incarnation) if incarnation == cx.incarnation => {
                return self.confirmation.on_vouched(&self.state, from.node);
            }
            StopMessage::Seconding { voters } => {
                let fenced = voters.iter().filter(|&&voter| roster::is_lost(&cx.map, voter));
                let seconds = self.state.is_whole() && fenced.count() < 2;
                seconds.then_some(StopMessage::Seconded(from.incarnation))
            }
            StopMessage::Seconded(incarnation) if incarnation == cx.incarnation => {
                return self.confirmation.on_seconded(&self.state, from.node);
            }
            StopMessage::Vouched(_) | StopMessage::Seconded(_) => None,
            StopMessage::Attested(..) | StopMessage::Noted(..) => None,
        };
        if let Some(answer) = answer {
            self.send(host, from.node, Rpc::Stop(answer));
        }
    }

    /// An unconfirmed member may have forgotten a change of voters, and so is no attester.
    fn attester(
        &mut self,
        cx: &mut Context,
        of: SenderInfo,
        voters: &[NodeId],
    ) -> Option<StopMessage> {
        let is_steady = self.steady_voters(cx.me) == Some(voters);
        if !self.is_confirmed() || !is_steady || !voters.contains(&of.node) {
            return None;
        }
        let receipt = StopReceipt(cx.random.u64(..));
        let membership = self.state.log().membership().clone();
        self.state.attested.add(of.node, of.incarnation, receipt, &membership);
        Some(StopMessage::Attested(of.incarnation, receipt))
    }

    /// The five voters, if this member is one and the log shows no change of them under way.
    fn steady_voters(&self, me: NodeId) -> Option<&[NodeId]> {
        let voters = &self.state.log().membership().voters[..];
        (voters.contains(&me) && self.state.sides().all(|side| side == voters)).then_some(voters)
    }
}
