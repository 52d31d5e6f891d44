//! Says what a removal waits for, once it has stopped making progress.

use std::time::{Duration, Instant};

use roost_core::cluster::{MEMBERS, NodeState};
use roost_core::ids::NodeId;

use crate::remote::Remote;
use crate::status::{Survey, confinements_in_the_way};

/// A shard has chosen a new member by then, if there is one to choose.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Stall {
    since: Instant,
    reported: Vec<String>,
}

impl Stall {
    pub fn new() -> Self {
        Self { since: Instant::now(), reported: Vec::new() }
    }

    pub fn on_progress(&mut self) {
        self.since = Instant::now();
    }

    /// None of these causes ends the command: a node may only be late, and one that returns lets it
    /// go on.
    pub async fn explain(&mut self, remote: &Remote, survey: &Survey, nodes: &[NodeId]) {
        if self.since.elapsed() < PATIENCE {
            return;
        }
        let causes = causes(remote, survey, nodes).await;
        causes.iter().filter(|it| !self.reported.contains(it)).for_each(|it| eprintln!("{it}"));
        *self = Self { since: Instant::now(), reported: causes };
    }
}

async fn causes(remote: &Remote, survey: &Survey, nodes: &[NodeId]) -> Vec<String> {
    // A shard that has a learner is being copied, which takes as long as it takes.
    let is_idle = survey.shards.values().any(|view| {
        let needs_one = nodes.iter().any(|&node| view.needs(node));
        needs_one && view.members.len() == MEMBERS && view.leader.is_some()
    });
    let mut causes = Vec::new();
    if !is_idle {
        return causes;
    }

    let stays = |node: &NodeId| {
        remote.config.map.node(*node).state == NodeState::Active && !nodes.contains(node)
    };
    let silent = survey.reports.iter().filter(|(_, report)| report.is_err());
    let down: Vec<_> = silent.map(|&(node, _)| node).filter(stays).collect();
    if !down.is_empty() {
        causes.push(format!(
            "Some shards have found no node to take their place, and these do not answer: {}. Start \
             them, or add a node.",
            remote.names(&down)
        ));
        causes.extend(confinements_in_the_way(remote, survey, &[nodes, &down].concat()).await);
    }
    causes
}
