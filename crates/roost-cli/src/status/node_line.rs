//! One node, as `roost status` lists it.

use std::fmt;
use std::time::SystemTime;

use roost_client::Error;
use roost_core::cluster::{ClusterMap, NodeState};
use roost_core::ids::NodeId;
use roost_core::shard::ShardRole;
use roost_disk::Usage;
use roost_node::control::NodeReport;
use serde::Serialize;

use crate::remote::Remote;

const LIMP: &str =
    "it is starved, or keeps pausing, restarting or losing its links: check its machine";
const FULL: &str = "its disk is nearly full, so it falls behind its shards: add room";

#[derive(Serialize)]
pub struct NodeLine {
    pub name: String,
    pub site: String,
    pub url: String,
    pub state: State,
    pub leads: usize,
    pub member_of: usize,
    pub release: Option<String>,
    /// Of the app.
    pub build: Option<String>,
    /// What other builds can run, and this one cannot.
    pub build_lacks: Vec<String>,
    pub certificate_days_left: Option<i64>,
    pub disk: Option<Usage>,
    pub detail: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Joining,
    Down,
    Failed,
    Leaving,
    Draining,
    /// Its shards go on without it where they can.
    #[serde(rename = "disk full")]
    DiskFull,
    /// It keeps others waiting again and again, and has handed over what it led.
    Limping,
    #[serde(rename = "catching up")]
    CatchingUp,
    /// It is caught up, but a shard of its cannot commit.
    Waiting,
    /// It has more effects than it can finish, and refuses requests that would add work.
    Overloaded,
    Up,
}

impl NodeLine {
    pub fn of(remote: &Remote, node: NodeId, answer: &Result<NodeReport, Error>) -> Self {
        let (map, report) = (&remote.config.map, answer.as_ref().ok());
        let shards = report.map_or(&[][..], |report| &report.status.shards);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let expiry = report.and_then(|report| report.certificate_expiry);
        Self {
            name: remote.name(node).to_owned(),
            site: map.site_of(node).name.clone(),
            url: remote.config.addresses_of(node).url.clone(),
            state: State::of(map, node, report),
            leads: shards.iter().filter(|shard| shard.role == ShardRole::Leader).count(),
            member_of: shards.len(),
            release: report.map(|report| report.release.clone()),
            build: report.map(|report| report.build.clone()),
            build_lacks: report.map(|report| report.build_lacks.clone()).unwrap_or_default(),
            certificate_days_left: expiry.map(|expiry| (expiry - now) / (24 * 60 * 60)),
            disk: report.and_then(|report| report.disk),
            detail: match answer {
                Ok(report) => {
                    let limp = || report.status.limping.then(|| LIMP.to_owned());
                    let backlog = || report.effect_backlog.map(advice_on_backlog);
                    let full = || report.status.is_out_of_room.then(|| FULL.to_owned());
                    report.status.fault.clone().or_else(full).or_else(limp).or_else(backlog)
                }
                Err(Error::Unreachable { cause, .. }) => Some(cause.clone()),
                Err(error) => Some(error.to_string()),
            },
        }
    }

    pub fn is_running(&self) -> bool {
        self.release.is_some()
    }

    pub fn is_up(&self) -> bool {
        self.state == State::Up
    }
}

impl State {
    fn of(map: &ClusterMap, node: NodeId, report: Option<&NodeReport>) -> Self {
        match report {
            _ if map.is_joining(node) => Self::Joining,
            None => Self::Down,
            Some(report) if report.status.fault.is_some() => Self::Failed,
            _ if map.node(node).state == NodeState::Leaving => Self::Leaving,
            Some(report) if report.status.draining => Self::Draining,
            Some(report) if report.status.is_out_of_room => Self::DiskFull,
            Some(report) if report.status.limping => Self::Limping,
            Some(report) if !report.healthy && waits_for_others(report) => Self::Waiting,
            Some(report) if !report.healthy => Self::CatchingUp,
            Some(report) if report.effect_backlog.is_some() => Self::Overloaded,
            Some(_) => Self::Up,
        }
    }
}

fn advice_on_backlog(waiting: usize) -> String {
    format!("{waiting} effects wait, so it refuses new work: check the services that they call")
}

fn waits_for_others(report: &NodeReport) -> bool {
    let mut shards = report.status.shards.iter().filter(|it| !it.awaits_anchor);
    shards.clone().all(|shard| !shard.catching_up) && shards.any(|shard| !shard.serving)
}

/// The same word as in the JSON.
impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
