//! Which node an envelope goes to next, where sites have several nodes.
//!
//! Far sites are reached by way of a sibling or a counterpart, so a node holds one link to each far
//! site and not one to each of its nodes. Nearby nodes are few, and are reached directly.

use roost_types::Context;
use roost_types::cluster::Regions;
use roost_types::ids::NodeId;
use roost_types::wire::envelope::{Content, Envelope};
use roost_types::wire::residents::DirectoryMessage;
use roost_types::wire::{Address, Message};

/// Where the envelope may go next, best first. With none of them alive, it goes to its target.
pub(super) fn ways(cx: &Context, envelope: &Envelope) -> impl Iterator<Item = NodeId> + use<> {
    // A request that goes by a holder may be an id's first. The sibling is a member of the shard that
    // would take the id, so it can vouch for that, and the holder may be none.
    let seeks_object = envelope.is_request() && matches!(envelope.to, Address::Node(_));
    // A question changes lane before it leaves its site and an answer after it arrives, so both
    // cross on one link.
    let order = |[sibling, counterpart]: [NodeId; 2]| match envelope.is_question() || seeks_object {
        true => [sibling, counterpart],
        false => [counterpart, sibling],
    };
    let is_far = !cx.map.is_nearby(cx.site(), cx.map.node(envelope.target).site);
    forwarders(cx, envelope.target)
        .filter(|_| is_far || seeks_object)
        .map(order)
        .into_iter()
        .flatten()
}

/// The distributors by which a far shard's list is asked for and sent, best first. Without them, each
/// holder would keep a link to every node.
pub(super) fn ways_of_list(
    cx: &Context,
    regions: &mut Regions,
    envelope: &Envelope,
) -> Vec<NodeId> {
    let (holder, member) = match envelope.content {
        Content::Message(Message::Residents(DirectoryMessage::Ask { .. })) => {
            (cx.me, envelope.target)
        }
        Content::Message(Message::Residents(DirectoryMessage::Page { .. })) => {
            (envelope.target, cx.me)
        }
        _ => return Vec::new(),
    };
    if envelope.origin != cx.me || !cx.map.keeps_apart(holder, member) {
        return Vec::new();
    }
    regions.follow(&cx.map);
    let distributors = regions.distributors(&cx.map, cx.map.node(holder).site, member);
    distributors.take_while(|&node| node != holder).collect()
}

/// Whether an envelope for `target` would have gone to or through `peer`.
pub(super) fn goes_by(cx: &Context, target: NodeId, peer: NodeId) -> bool {
    target == peer || forwarders(cx, target).is_some_and(|both| both.contains(&peer))
}

/// The sibling in the target's lane and the counterpart in its site, unless it is one itself.
pub(super) fn forwarders(cx: &Context, target: NodeId) -> Option<[NodeId; 2]> {
    let (here, there) = (cx.site(), cx.map.node(target).site);
    let sibling = cx.map.counterpart(target, here)?;
    let counterpart = cx.map.counterpart(cx.me, there)?;
    (here != there && sibling != cx.me && counterpart != target).then_some([sibling, counterpart])
}
