//! Carries messages between the nodes, through cuts, slow links and mishaps.

use roost_types::codec::MAX_FRAME_BYTES;
use roost_types::ids::NodeId;
use roost_types::wire::raft::ShardMessage;

use super::{Rig, ms};

impl Rig {
    pub(super) fn send(&mut self, from: u32, to: u32, message: ShardMessage) {
        let mut mishap = || self.random.f32() < self.mishaps;
        let (is_lost, is_repeated, is_held) = (mishap(), mishap(), mishap());
        let bytes: u64 = message.messages.iter().map(|it| it.body.load_bytes()).sum();
        if is_lost || bytes > MAX_FRAME_BYTES as u64 || self.cuts.contains(&(from, to)) {
            return;
        }
        let site = |node| self.map.node(NodeId(node)).site;
        let mut delay = self.map.direct_rtt(site(from), site(to)) / 2;
        delay += self.jitter.mul_f64(-(1.0 - self.random.f64()).ln());
        delay += ms(if self.slow.contains(&(from, to)) { 100 } else { 0 });
        delay += ms(if is_held { self.random.u64(..40) } else { 0 });
        let again = is_repeated.then(|| delay + ms(self.random.u64(..3000)));
        for delay in again.into_iter().chain([delay]) {
            self.messages += 1;
            let message = (NodeId(from), NodeId(to), message.clone());
            self.in_flight.insert((self.now + delay, self.messages), message);
        }
    }

    pub fn in_flight(&self) -> impl Iterator<Item = &ShardMessage> {
        self.in_flight.values().map(|(_, _, message)| message)
    }

    pub(super) fn deliver(&mut self) {
        while let Some(entry) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((_, number), (from, to, message)) = entry.remove_entry();
            if self.machines.get(to.0 as usize).is_some_and(|machine| machine.is_paused) {
                self.in_flight.insert((self.now + ms(50), number), (from, to, message));
            } else if self.nodes().contains(&to.0) {
                self.drive(to.0, |it| it.shards.on_message(&mut it.cx, from, message));
            }
        }
    }
}
