//! Which node an envelope goes to next.
//!
//! Far sites are reached by way of a sibling or a counterpart, so a node holds hundreds of links
//! and not thousands. Nearby nodes are few, and are reached directly, which saves a packet each
//! way. A heavy flow takes its lane even so: there the batches fill, and a hot owner answers a few
//! links instead of many.

use std::time::Duration;

use super::envelope::Envelope;
use super::replicas::is_nearby;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

const WINDOW: Duration = Duration::from_millis(100);
/// Envelopes for one node in one window.
const HEAVY: u32 = 150;

#[derive(Default)]
pub(super) struct Lanes {
    /// To nearby nodes of other lanes.
    flows: Map<NodeId, Flow>,
}

#[derive(Default)]
struct Flow {
    since: Instant,
    envelopes: u32,
    was_heavy: bool,
}

impl Lanes {
    /// Where the envelope may go next, best first. With none of them alive, it goes to its target.
    pub fn ways(
        &mut self,
        cx: &Context,
        envelope: &Envelope,
    ) -> impl Iterator<Item = NodeId> + use<> {
        let target = envelope.target;
        let both = forwarders(cx, target).filter(|_| {
            !is_nearby(&cx.map, cx.site(), cx.map.node(target).site)
                || self.flows.entry(target).or_default().count(cx.now.instant)
        });
        // A question changes lane before it leaves its site and an answer after it arrives, so both
        // cross on one link.
        let order = |[sibling, counterpart]: [NodeId; 2]| match envelope.is_question() {
            true => [sibling, counterpart],
            false => [counterpart, sibling],
        };
        both.map(order).into_iter().flatten()
    }
}

impl Flow {
    /// Returns whether the flow is heavy.
    fn count(&mut self, now: Instant) -> bool {
        let age = now - self.since;
        if age >= WINDOW {
            let was_heavy = age < 2 * WINDOW && self.envelopes >= HEAVY;
            *self = Self { since: now, envelopes: 0, was_heavy };
        }
        self.envelopes += 1;
        self.was_heavy
    }
}

/// The sibling in the target's lane and the counterpart in its site, unless it is one itself.
pub(super) fn forwarders(cx: &Context, target: NodeId) -> Option<[NodeId; 2]> {
    let (here, there) = (cx.site(), cx.map.node(target).site);
    let sibling = cx.map.counterpart(target, here)?;
    let counterpart = cx.map.counterpart(cx.me, there)?;
    (here != there && sibling != cx.me && counterpart != target).then_some([sibling, counterpart])
}
