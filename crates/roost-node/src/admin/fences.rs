//! Keeps two commands from each fencing nodes that the other has counted on.
//!
//! A command first leaves its *plan* with every node that answers, and counts only on those. Any two
//! commands that count on three of a shard's five share a node, where the later finds the earlier's
//! plan. One node, the plan's *decider*, turns it into a fence. So the later command can end the
//! plan there, or else must take its nodes for fenced. No shard needs to serve for any of this.
//!
//! Plans are kept in the node's folder, and never lapse: one may have become a fence out of earshot.
//! Each function must run [`with_files`](Control::with_files), which makes it atomic.

use std::time::Duration;

use anyhow::{Context, Result};
use roost_config::files;
use roost_core::ids::NodeId;
use roost_core::time::{Instant, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::clock;
use crate::control::Control;
use crate::reply::Problem;

const PLANS_FILE: &str = "fence-plans.json";

/// A command that takes longer has been held up, and its check is out of date.
const LONGEST_CHECK: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FencePlan {
    /// Drawn by each run of a command.
    pub run: u64,
    pub nodes: Vec<NodeId>,
    pub decider: NodeId,
}

/// Asks a plan's decider to carry it out.
#[derive(Serialize, Deserialize)]
pub struct FenceOrder {
    pub run: u64,
    /// Of a configuration that has the fence.
    pub news: Box<RawValue>,
}

#[derive(Serialize, Deserialize)]
struct KeptPlan {
    plan: FencePlan,
    /// When the process that took it started, and when it came by that process's clock.
    taken: (Timestamp, Instant),
}

/// Returns the other plans that this node holds.
pub(super) fn keep(node: &Control, plan: FencePlan) -> Result<Vec<FencePlan>, Problem> {
    let mut kept = load_without(node, plan.run)?;
    let others = kept.iter().map(|it| it.plan.clone()).collect();
    kept.push(KeptPlan { plan, taken: (node.started, clock::instant()) });
    save(node, &kept).map(|()| others)
}

pub(super) fn forget(node: &Control, run: u64) -> Result<(), Problem> {
    save(node, &load_without(node, run)?)
}

pub(super) fn carry_out(node: &Control, order: &FenceOrder) -> Result<(), Problem> {
    let is_current = |KeptPlan { plan, taken: (started, at) }: &KeptPlan| {
        (plan.run, plan.decider, *started) == (order.run, node.me(), node.started)
            && clock::instant() - *at < LONGEST_CHECK
    };
    if !load(node).map_err(failed)?.iter().any(is_current) {
        let why = "another command began a fence or a recovery meanwhile, or this one was held up; run it again";
        return Err(Problem::new(409, "overtaken", why));
    }
    node.folder().learn(order.news.get().as_bytes()).map_err(super::unusable("bad_news"))
}

fn load(node: &Control) -> Result<Vec<KeptPlan>> {
    let path = node.folder().path_of(PLANS_FILE);
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    let kept = serde_json::from_str(&files::read_text(&path)?);
    kept.with_context(|| format!("{} is damaged; copy another node's", path.display()))
}

fn load_without(node: &Control, run: u64) -> Result<Vec<KeptPlan>, Problem> {
    let mut kept = load(node).map_err(failed)?;
    kept.retain(|it| it.plan.run != run);
    Ok(kept)
}

fn save(node: &Control, kept: &[KeptPlan]) -> Result<(), Problem> {
    let json = serde_json::to_vec(kept).expect("a plan has string keys");
    files::write(&node.folder().path_of(PLANS_FILE), json).map_err(failed)
}

fn failed(error: anyhow::Error) -> Problem {
    Problem::new(500, "bad_plans", format!("{error:#}"))
}
