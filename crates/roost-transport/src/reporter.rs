//! Tells the neighbourhood which of this node's short links are slow, for its
//! [`Distances`](roost_types::cluster::Distances).

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::{LinkReport, REPORT_EVERY};
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use super::budget::{HedgeBudget, RACE_COST};

/// A lost packet puts a link on its next detour until a probe brings it back. Told at once, that
/// would have shards change their leaders twice.
const LONGER_DETOUR_LASTS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Reporter {
    /// The links that are slow, or whose healing is yet to be told.
    links: BTreeMap<NodeId, DueReport>,
    /// Each with the node that is to hear of it.
    pub unsent: Vec<(NodeId, LinkReport)>,
}

struct DueReport {
    rtt: Option<Duration>,
    due: Instant,
}

impl Reporter {
    /// With `None`, the link is not slow.
    pub fn note(&mut self, now: Instant, peer: NodeId, rtt: Option<Duration>) {
        let former = self.links.get(&peer).and_then(|report| report.rtt);
        if former != rtt {
            let due =
                if former.is_some() && rtt > former { now + LONGER_DETOUR_LASTS } else { now };
            self.links.insert(peer, DueReport { rtt, due });
        }
    }

    /// Makes the reports that are due. Each tests the link that it takes, since a site's links
    /// are often slow together. The one for the slow link's own peer is that link's next probe.
    pub fn tick(&mut self, cx: &Context, budget: &mut HedgeBudget) {
        let now = cx.now.instant;
        self.links.retain(|&to, DueReport { rtt, due }| {
            if now < *due {
                return true;
            }
            // A queue that is just beginning looks like many slow links.
            if !budget.allows_hedge(now) {
                *due = now + RACE_COST;
                return true;
            }
            *due = now + REPORT_EVERY;
            let report = LinkReport { from: cx.me, to, rtt: *rtt };
            let sites = cx.map.neighbourhood(cx.site());
            let others =
                sites.filter_map(|it| cx.map.counterpart(cx.me, it)).filter(|&it| it != to);
            self.unsent.extend(others.chain([to]).map(|node| (node, report)));
            rtt.is_some()
        });
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.links.values().map(|report| report.due).min()
    }
}
