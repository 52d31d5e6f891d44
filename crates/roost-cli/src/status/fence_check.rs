//! Whether every shard could go on without some nodes. A fence cannot be undone, so only what a node
//! says of itself counts in its favour, and a silent one counts as lost.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use roost_core::cluster::{ClusterMap, Landmarks, MEMBERS, NodeState, Waiver};
use roost_core::ids::{LogIndex, NodeId, ShardId};
use roost_core::shard::{Holding, ShardRole, ShardStatus};

use super::Survey;

const QUORUM: usize = MEMBERS / 2 + 1;

/// What each member that answers says of one shard.
type Views<'a> = BTreeMap<NodeId, &'a ShardStatus>;

pub struct FenceCheck<'a> {
    map: &'a ClusterMap,
    /// The nodes that answer, and take part in their shards.
    heard: BTreeSet<NodeId>,
    views: BTreeMap<ShardId, Views<'a>>,
    /// Those that a fence would bring.
    landmarks: Landmarks,
    /// These are not checked.
    unconcerned: &'a [ShardId],
}

/// The worst first.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Objection {
    /// These voters would be fenced, or have had an empty disk.
    TooManyLost(Vec<NodeId>),
    NoRowsLeft,
    /// No log that is left has every entry that is known to be committed.
    OnlyOldLogsLeft,
    /// So might these silent voters be.
    SilentVoters(Vec<NodeId>),
    Unheard,
    /// Those who answer may have been replaced by these silent nodes, and one have an old disk.
    MayHaveMoved(Vec<NodeId>),
}

impl<'a> FenceCheck<'a> {
    pub fn of(map: &'a ClusterMap, survey: &'a Survey) -> Self {
        let sound = survey.answers().filter(|(_, report)| report.status.fault.is_none());
        let answers = sound.map(|(node, report)| (node, &report.status.shards[..]));
        Self::new(map, answers, survey.landmarks())
    }

    fn new(
        map: &'a ClusterMap,
        answers: impl Iterator<Item = (NodeId, &'a [ShardStatus])>,
        landmarks: Landmarks,
    ) -> Self {
        let mut check = Self {
            map,
            heard: BTreeSet::new(),
            views: BTreeMap::new(),
            landmarks,
            unconcerned: &[],
        };
        for (node, statuses) in answers {
            check.heard.insert(node);
            for status in statuses {
                check.views.entry(status.shard).or_default().insert(node, status);
            }
        }
        check
    }

    /// The shards that do not serve, and in which these nodes have no part by their own word. If one
    /// has forgotten its part, its disk is lost to that shard already.
    pub fn stopped_without(&self, nodes: &[NodeId]) -> Vec<ShardId> {
        let is_fenced = |node| self.map.node(node).state == NodeState::Gone;
        let all_speak = nodes
            .iter()
            .all(|&node| self.hears(node) || is_fenced(node) || self.map.has_never_held_data(node));
        let is_unconcerned = |shard: &ShardId| {
            self.views.get(shard).into_iter().flatten().all(|(member, view)| {
                let mut known =
                    view.electorate.iter().flatten().chain(&view.members).chain([member]);
                !leads(view) && !known.any(|node| nodes.contains(node))
            })
        };
        self.map.live_shards().filter(|shard| all_speak && is_unconcerned(shard)).collect()
    }

    pub fn but_for(self, unconcerned: &'a [ShardId]) -> Self {
        Self { unconcerned, ..self }
    }

    pub fn hears(&self, node: NodeId) -> bool {
        self.heard.contains(&node)
    }

    /// Whether too few confirmed members answer for an ordinary election. Only then can a fence help.
    pub fn must_recover(&self, shard: ShardId) -> bool {
        let Some(views) = self.views.get(&shard) else { return true };
        let is_confirmed = |node| views.get(&node).is_some_and(|it| it.confirmed);
        sides(views).iter().any(|side| those(side, is_confirmed).len() < QUORUM)
    }

    /// Whether members answer, and all have empty logs, as before a shard is founded.
    pub fn has_no_entries(&self, shard: ShardId) -> bool {
        let is_empty = |it: &&ShardStatus| it.last == LogIndex::default();
        self.views.get(&shard).is_some_and(|views| views.values().all(is_empty))
    }

    /// The silent founders that keep the shard from being founded, though its anchor runs.
    pub fn awaited_founders(&self, shard: ShardId) -> Vec<NodeId> {
        let info = self.map.shard(shard);
        let is_due = self.hears(info.anchor) && self.has_no_entries(shard);
        let is_fenced = |node| self.map.node(node).state == NodeState::Gone;
        those(&info.founders, |node| is_due && !self.hears(node) && !is_fenced(node))
    }

    /// Why these nodes must not be fenced, and what would change that.
    pub fn objection(&self, nodes: &[NodeId]) -> Option<String> {
        self.worst_objection(nodes).map(|it| self.explain(it))
    }

    /// Why the waiver's shards must not recover without these nodes. It changes no other shard.
    ///
    /// One of them can have moved on unknown to its remaining voters only if three of its voters are
    /// left out or have bad disks. That is the risk of any waiver, wherever the shard is, so nodes
    /// that are silent elsewhere do not count against it.
    pub fn objection_to_waiver(&self, waiver: &Waiver, nodes: &[NodeId]) -> Option<String> {
        let all = waiver.shards.keys().filter_map(|&it| Some((self.objection_of(it, nodes)?, it)));
        let worst = all.filter(|(it, _)| !matches!(it, Objection::MayHaveMoved(_))).min();
        worst.map(|it| self.explain(it))
    }

    fn explain(&self, (objection, shard): (Objection, ShardId)) -> String {
        let names = |nodes: &[NodeId]| {
            let name = |&node| self.map.find_node(node).map_or("?", |info| info.name.as_str());
            nodes.iter().map(name).collect::<Vec<_>>().join(" ")
        };
        let doubt = format!("cannot tell whether shard {shard} would lose more than two members");
        match objection {
            Objection::TooManyLost(lost) => format!(
                "shard {shard} would have lost {}, more than two of its members, and could never \
                 recover; an emptied disk counts as lost. Bring one back if you can",
                names(&lost)
            ),
            Objection::NoRowsLeft => format!(
                "shard {shard} would have no member left with all its data, and could never \
                 recover. Bring one back if you can"
            ),
            Objection::OnlyOldLogsLeft => format!(
                "shard {shard} would be left with logs that lack committed entries, and could never \
                 recover. Bring back a member that has them if you can"
            ),
            Objection::SilentVoters(silent) => {
                format!("{doubt}, since it lacks an answer from {}. Start those", names(&silent))
            }
            Objection::Unheard => {
                format!("{doubt}, since none of them answers. Start every node that you can")
            }
            Objection::MayHaveMoved(silent) => format!(
                "{doubt}: those that answer have restarted, and it may have moved on to {}, which \
                 do not answer. Start those",
                names(&silent)
            ),
        }
    }

    fn worst_objection(&self, nodes: &[NodeId]) -> Option<(Objection, ShardId)> {
        let shards = self.map.live_shards().filter(|it| !self.unconcerned.contains(it));
        shards.filter_map(|it| Some((self.objection_of(it, nodes)?, it))).min()
    }

    fn objection_of(&self, shard: ShardId, nodes: &[NodeId]) -> Option<Objection> {
        let Some(views) = self.views.get(&shard) else { return Some(Objection::Unheard) };
        let sides = sides(views);
        let serves = views.values().copied().any(leads);
        let anchor = self.map.shard(shard).anchor;
        let is_unfounded = self.map.is_joining(anchor) && self.has_no_entries(shard);
        // Either way its voters are certain.
        let is_known = serves || is_unfounded;
        if is_known && !sides.iter().copied().flatten().any(|voter| nodes.contains(voter)) {
            return None;
        }

        let is_fenced = |node| {
            nodes.contains(&node)
                || self.map.find_node(node).is_some_and(|info| info.state == NodeState::Gone)
        };
        let has_log = |it: &&ShardStatus| it.holding != Holding::Blank && !it.was_emptied;
        let is_spoiled =
            |node| is_fenced(node) || (self.hears(node) && !views.get(&node).is_some_and(has_log));
        // Emptied founders lost nothing, and the shard is founded with them while its node is joining.
        let ignores_emptied = is_unfounded && !is_fenced(anchor);
        let is_lost = |node| if ignores_emptied { is_fenced(node) } else { is_spoiled(node) };
        // A node that has yet to start has nothing to lose.
        let is_unstarted = |node| is_unfounded && node == anchor;
        let is_silent = |node| !self.hears(node) && !is_fenced(node) && !is_unstarted(node);
        let of_side = |side: &&[NodeId]| {
            let (lost, silent) = (those(side, is_lost), those(side, is_silent));
            if lost.len() >= QUORUM {
                return Some(Objection::TooManyLost(lost));
            }
            (lost.len() + silent.len() >= QUORUM).then_some(Objection::SilentVoters(silent))
        };
        if let Some(objection) = sides.iter().filter_map(of_side).min() {
            return Some(objection);
        }
        if !views.iter().any(|(&node, it)| it.holding == Holding::Whole && !is_spoiled(node)) {
            return Some(Objection::NoRowsLeft);
        }
        // Reports are not of one moment, so the logs of a busy shard may seem to trail its commit.
        // But its leader has every committed entry, and so has one of any three confirmed voters.
        let left = |node| views.get(&node).filter(|_| !is_spoiled(node));
        let is_confirmed = |node| left(node).is_some_and(|it| it.confirmed);
        let is_current = |node| left(node).is_some_and(|it| leads(it) || self.reaches_landmark(it));
        if sides.iter().any(|side| those(side, is_confirmed).len() < QUORUM)
            && !sides.iter().copied().flatten().copied().any(is_current)
        {
            return Some(Objection::OnlyOldLogsLeft);
        }

        // Three voters took part in any change. One of any three knows of it, unless its disk is
        // old. Then three of the new five still know, and none of them has answered.
        let is_sure = is_known || !self.must_recover(shard);
        let may_be_member = |&node: &NodeId| is_silent(node) && self.map.may_hold_data(node);
        let silent: Vec<_> = self.map.node_ids().filter(may_be_member).collect();
        (!is_sure && silent.len() >= QUORUM).then_some(Objection::MayHaveMoved(silent))
    }

    /// Whether a recovery could begin from this log, once the fence has brought its landmarks.
    fn reaches_landmark(&self, status: &ShardStatus) -> bool {
        let known = [self.map.landmarks(), &self.landmarks].map(|it| it.get(&status.shard));
        let (term, index) = known.into_iter().flatten().max().copied().unwrap_or_default();
        status.holding == Holding::Whole
            && (status.last_term.unwrap_or(term), status.last) >= (term, index)
    }
}

fn leads(status: &ShardStatus) -> bool {
    status.role == ShardRole::Leader && status.serving
}

/// Each five that a recovery might need: those of the latest commit, and any that follow it in some
/// log. A learner is none of them.
fn sides<'a>(views: &Views<'a>) -> BTreeSet<&'a [NodeId]> {
    let commit = views.values().map(|it| it.commit).max().unwrap_or_default();
    let of_view = |it: &&'a ShardStatus| -> &'a [Vec<NodeId>] {
        match () {
            () if it.commit == commit && !it.electorate.is_empty() => &it.electorate,
            () if it.last >= commit => &it.voters,
            () => &[],
        }
    };
    views.values().flat_map(of_view).map(Vec::as_slice).filter(|it| !it.is_empty()).collect()
}

fn those(side: &[NodeId], test: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    side.iter().copied().filter(|&node| test(node)).collect()
}
