//! Which node an envelope goes to next.
//!
//! Far sites are reached by way of a sibling or a counterpart, so a node holds hundreds of links
//! and not thousands. Nearby nodes are few, and are reached directly, which saves a packet each
//! way. A heavy flow takes its lane even so: there the batches fill, and a hot owner answers a few
//! links instead of many.

use super::envelope::Envelope;
use super::flow::Flow;
use super::funnels::Funnels;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::NodeId;

/// Envelopes a second for one node.
const HEAVY: u32 = 1500;

#[derive(Default)]
pub(super) struct Lanes {
    /// To nearby nodes of other lanes.
    flows: Map<NodeId, Flow<HEAVY>>,
    pub funnels: Funnels,
}

impl Lanes {
    /// Where the envelope may go next, best first. With none of them alive, it goes to its target.
    pub fn ways(
        &mut self,
        cx: &Context,
        envelope: &mut Envelope,
    ) -> impl Iterator<Item = NodeId> + use<> {
        let target = envelope.target;
        let exits = self.funnels.exits(cx, envelope);
        envelope.from_crowded |= !exits.is_empty();
        let both = forwarders(cx, target).filter(|_| {
            !cx.map.is_nearby(cx.site(), cx.map.node(target).site)
                || self.flows.entry(target).or_default().count(cx.now.instant)
        });
        // A question changes lane before it leaves its site and an answer after it arrives, so both
        // cross on one link.
        let order = |[sibling, counterpart]: [NodeId; 2]| match envelope.is_question() {
            true => [sibling, counterpart],
            false => [counterpart, sibling],
        };
        let entrances = self.funnels.entrances(cx, envelope);
        exits.into_iter().chain(both.map(order).into_iter().flatten()).chain(entrances)
    }
}

/// The sibling in the target's lane and the counterpart in its site, unless it is one itself.
pub(super) fn forwarders(cx: &Context, target: NodeId) -> Option<[NodeId; 2]> {
    let (here, there) = (cx.site(), cx.map.node(target).site);
    let sibling = cx.map.counterpart(target, here)?;
    let counterpart = cx.map.counterpart(cx.me, there)?;
    (here != there && sibling != cx.me && counterpart != target).then_some([sibling, counterpart])
}
