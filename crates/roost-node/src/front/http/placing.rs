//! Sees a placement through, which may take far longer than the core keeps any one request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use roost_core::ids::{NodeId, ShardId, SiteId};
use roost_core::owner::Inspection;
use roost_core::request::{Operation, Outcome, Placement, Request, SendTime};
use tokio::time::{sleep, timeout};

use super::call::{self, Ended};
use crate::clock;
use crate::control::{catalog, ids};
use crate::front::Front;
use crate::front::client::Place;
use crate::reply::Problem;

/// With the order's own four seconds, an owner that is lost is still reported within five.
const INSPECTION_PATIENCE: Duration = Duration::from_millis(900);

/// What an inspection shows of an order.
#[derive(Clone, Copy)]
struct OrderState {
    shard: ShardId,
    /// `None` unless a move is under way.
    copied_bytes: Option<u64>,
    is_given_up: bool,
}

impl From<Inspection> for OrderState {
    fn from(it: Inspection) -> Self {
        Self {
            shard: it.shard,
            copied_bytes: it.move_progress.map(|progress| progress.copied_bytes),
            is_given_up: it.move_given_up.is_some(),
        }
    }
}

/// Succeeds once the object is in place, and no copy of it is left outside a confinement that it names.
/// Logs and tables keep rows that have been removed, so it confines data only if it `accepts_old_bytes`.
pub async fn carry_out(
    node: &Front,
    place: &Place,
    order: Request,
    accepts_old_bytes: bool,
) -> Result<Ended, Problem> {
    let _busy = place.busy();
    let inspect = || async {
        let inspection = catalog::inspect(&node.control, order.object.clone());
        timeout(INSPECTION_PATIENCE, inspection).await.ok()?.ok()
    };
    let sites = confinement_that_shuts_out_a_site(node, &order.operation);
    let mut must_stay_empty = false;
    if let Some(sites) = sites.filter(|_| !accepts_old_bytes) {
        let unknown = || Problem::new(503, "unavailable", "the object's owner does not answer");
        let before = inspect().await.ok_or_else(unknown)?;
        let is_named =
            |name: &String| node.map().site_named(name).is_some_and(|it| sites.contains(&it));
        must_stay_empty = before.confined_to.is_empty() || !before.confined_to.iter().all(is_named);
        if must_stay_empty && has_contents(&before) {
            return Err(old_bytes("the object has data, or had until lately"));
        }
    }
    let look = || async { inspect().await.map(OrderState::from) };
    let repeat =
        |sent| call::send(node, Some(place), Request { sent: Some(sent), ..order.clone() });
    let first = call::send(node, Some(place), order.clone())?.await;
    let ended = repeat_while_moving(first, repeat, look).await?;
    if ended.result.is_ok() && sites.is_some() {
        let inspection = inspect().await.ok_or_else(still_exposed)?;
        if must_stay_empty && has_contents(&inspection) {
            let why = "the object is confined, but it may have been written just before";
            return Err(old_bytes(why).with_outcome(Outcome::Unknown));
        }
        sleep(Duration::from_millis(inspection.exposed_for_ms)).await;
        require_current(node, inspection.former_holders).await?;
    }
    Ok(ended)
}

/// No wait could bound a node's absence, so the order fails and names it.
async fn require_current(node: &Front, mut holders: BTreeSet<NodeId>) -> Result<(), Problem> {
    let config = &node.folder().config();
    holders.retain(|&it| config.admits(it));
    let name_if_away = |peer| async move {
        // One lost question should not fail the order.
        let is_current = ids::is_current(&node.control, peer).await
            || ids::is_current(&node.control, peer).await;
        (!is_current).then(|| config.map.node(peer).name.clone())
    };
    let names = join_all(holders.into_iter().map(name_if_away)).await;
    let away = Vec::from_iter(names.into_iter().flatten());
    if away.is_empty() {
        return Ok(());
    }
    let detail = format!(
        "the object is confined, but these nodes outside its sites are away or behind, and may still \
         have its rows: {}. Repeat the order once they are healthy or removed",
        away.join(" ")
    );
    Err(Problem::new(409, "still_exposed", detail).with_outcome(Outcome::Unknown))
}

async fn repeat_while_moving<R, L>(
    mut ended: Ended,
    mut repeat: impl FnMut(SendTime) -> Result<R, Problem>,
    mut look: impl FnMut() -> L,
) -> Result<Ended, Problem>
where
    R: Future<Output = Ended>,
    L: Future<Output = Option<OrderState>>,
{
    // Orders take turns, so this one may watch others' moves first. Each leaves from another shard.
    let mut furthest_bytes = BTreeMap::<ShardId, u64>::new();
    while ended.result.as_ref().is_err_and(|problem| problem.code == "unavailable") {
        // Taken before the move is seen, so that a node which is then paused cannot repeat it late.
        let sent = SendTime::After(clock::now());
        let goes_on = look().await.is_some_and(|state| {
            let earlier = furthest_bytes.insert(state.shard, state.copied_bytes.unwrap_or(0));
            match (state.copied_bytes, earlier) {
                (Some(bytes), Some(earlier)) => bytes > earlier,
                (Some(bytes), None) => bytes > 0 || furthest_bytes.len() > 1,
                // It may just have arrived.
                (None, earlier) => !state.is_given_up && earlier.is_none(),
            }
        });
        if !goes_on {
            break;
        }
        // Whatever becomes of a repeat, the first order's move may yet end.
        let in_doubt = |problem: Problem| problem.with_outcome(Outcome::Unknown);
        ended = repeat(sent).map_err(in_doubt)?.await;
        ended.result = ended.result.map_err(in_doubt);
    }
    Ok(ended)
}

fn confinement_that_shuts_out_a_site<'a>(
    node: &Front,
    order: &'a Operation,
) -> Option<&'a [SiteId]> {
    let Operation::Place(Placement { confine: Some(sites), .. }) = order else { return None };
    (!sites.is_empty() && node.map().site_ids().any(|it| !sites.contains(&it))).then_some(sites)
}

fn has_contents(object: &Inspection) -> bool {
    object.exists || object.has_work == Some(true) || object.has_old_answers
}

fn old_bytes(why: &str) -> Problem {
    let detail =
        format!("{why}, and files outside those sites keep its bytes until they are overwritten");
    Problem::new(409, "old_bytes", detail)
}

fn still_exposed() -> Problem {
    let detail = "the object is confined, but older copies may still be outside; repeat the order";
    Problem::new(503, "unavailable", detail).with_outcome(Outcome::Unknown)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    fn ended(has_arrived: bool) -> Ended {
        let result = has_arrived.then(Default::default).ok_or(Problem::new(503, "unavailable", ""));
        let (owner, timing, took) = Default::default();
        Ended { result, owner, timing, took }
    }

    /// Whether an order succeeds whose object is in that shard and has copied so much after each try, and
    /// then arrives.
    async fn succeeds(copied: &[(u32, Option<u64>)]) -> bool {
        let (mut states, mut repeats) = (copied.iter(), 1..);
        let state = |&(shard, copied_bytes)| OrderState {
            shard: ShardId(shard),
            copied_bytes,
            is_given_up: false,
        };
        let repeat = |_| Ok(ready(ended(repeats.next() == Some(copied.len()))));
        let last = repeat_while_moving(ended(false), repeat, || ready(states.next().map(state)));
        last.await.is_ok_and(|it| it.result.is_ok())
    }

    #[tokio::test]
    async fn an_order_is_repeated_for_as_long_as_its_move_advances() {
        assert!(succeeds(&[(0, Some(1)), (0, Some(2)), (0, Some(3))]).await);
        assert!(
            succeeds(&[(0, Some(1)), (1, None)]).await,
            "it arrived just after a try had ended"
        );
        assert!(!succeeds(&[(0, Some(1)), (0, Some(1)), (0, Some(2))]).await);
        assert!(!succeeds(&[(0, None), (0, None)]).await);
        assert!(!succeeds(&[]).await, "its owner cannot be reached");
    }

    #[tokio::test]
    async fn an_order_that_has_waited_for_another_is_judged_by_its_own_move() {
        assert!(succeeds(&[(0, Some(9)), (1, Some(0)), (1, Some(2))]).await);
        assert!(succeeds(&[(0, Some(9)), (1, None), (1, Some(2)), (2, None)]).await);
    }
}
