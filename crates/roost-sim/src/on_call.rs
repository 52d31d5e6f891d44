//! An operator who looks at the diarists' failed work, and retries it or discards messages.

use roost_core::ids::ObjectKey;
use roost_core::io::ClientId;
use roost_core::owner::{FailedOrder, FailedPage};
use roost_core::request::Operation;
use roost_sdk::failed::Kind;

use crate::{Sim, plain_request};

#[derive(Default)]
pub struct OnCall {
    /// The order that is under way, and its object.
    pending: Option<(ClientId, ObjectKey, FailedOrder)>,
}

impl OnCall {
    /// Acts on the last list if that has come, and otherwise asks `diarist` for one.
    pub fn act(&mut self, sim: &mut Sim, diarist: ObjectKey) {
        let mut next = (diarist, FailedOrder::List { after: 0 });
        if let Some((client, object, order)) = &self.pending {
            let Some(end) = sim.poll(*client) else { return };
            let result = end.and_then(|response| response.answer.ok()?.result.ok());
            match (order, result) {
                (FailedOrder::List { .. }, Some(json)) => {
                    let page = serde_json::from_slice(&json).expect("a page");
                    next = choose(sim, &page).map_or(next, |order| (object.clone(), order));
                }
                (FailedOrder::Retry(_), Some(_)) => sim.tally.note("failed work retried by hand"),
                _ => {}
            }
        }
        let (gateway, (object, order)) = (sim.any_gateway(), next);
        let client = sim.begin_request(gateway, plain_request(&object, Operation::Failed(order)));
        self.pending = Some((client, object, order));
    }
}

/// Only a message is discarded, since its sender's diary then says so.
fn choose(sim: &mut Sim, page: &FailedPage) -> Option<FailedOrder> {
    let work = sim.dice.choice(&page.work)?;
    let discards = work.kind == Kind::Message && sim.dice.bool();
    Some(if discards { FailedOrder::Discard(work.number) } else { FailedOrder::Retry(work.number) })
}
