//! Shutting nodes out for good, or leaving them out of one recovery, once it is certain that every
//! shard that this changes can go on without them.
//!
//! The check is made while the nodes that it counts on hold this command's [`FencePlan`]. So no
//! other fence can come between the check and the act. It needs no shard to serve.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_client::Method;
use roost_config::{ClusterConfig, ConfigVersion};
use roost_core::cluster::Waiver;
use roost_core::ids::{NodeId, ShardId};
use roost_core::owner::ChannelReport;
use roost_node::admin::{FenceOrder, FencePlan};

use crate::remote::Remote;
use crate::status::{FenceCheck, Survey, audits};

const PLANS: &str = "/v1/admin/fence-plan";
const CHANNELS: &str = "/v1/admin/channels";

#[derive(Clone, Copy)]
pub enum Caution<'a> {
    /// For every shard but these, in which the nodes are known to have no part.
    Checked(&'a [ShardId]),
    /// For the shards that a waiver for these nodes would name.
    Waiving(&'a [NodeId]),
    Forced,
}

/// The check has failed.
#[derive(Debug)]
pub struct Refusal(String);

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "nothing was fenced: {}", self.0)
    }
}

pub async fn fence(remote: &mut Remote, nodes: &[NodeId], caution: Caution<'_>) -> Result<()> {
    let declare = |config: &mut ClusterConfig, _: &Survey| {
        nodes.iter().try_for_each(|&node| config.declare_lost(node))
    };
    go_on_without(remote, nodes, caution, declare).await
}

/// `None` if no shard needs it.
pub async fn waive(
    remote: &mut Remote,
    nodes: &[NodeId],
    without_audit: bool,
) -> Result<Option<Waiver>> {
    let grant = |config: &mut ClusterConfig, survey: &Survey| {
        let waiver = survey.waiver_for(&config.map, nodes);
        if let Some(waiver) = &waiver {
            if let Some(node) = survey.isolated_witness(waiver) {
                let name = &config.map.node(node).name;
                bail!(Refusal(format!(
                    "{name} runs, but hears none of the other members. Reconnect it, or name it too"
                )));
            }
            if !without_audit && audits::leaves_no_slack(config, survey, waiver) {
                bail!(Refusal(
                    "a shard would be left with three disks, and too many nodes are silent to check \
                     them. If none of the three was restored from a copy, add --without-audit"
                        .into()
                ));
            }
            config.add_waiver(waiver.clone());
        }
        Ok(waiver)
    };
    go_on_without(remote, nodes, Caution::Waiving(nodes), grant).await.map_err(|error| match error
        .downcast_ref::<Refusal>(
    ) {
        Some(Refusal(why)) => anyhow!("nothing was changed: {why}"),
        None => error,
    })
}

/// Makes `change` to every node's configuration, unless the check fails.
async fn go_on_without<T>(
    remote: &mut Remote,
    nodes: &[NodeId],
    caution: Caution<'_>,
    change: impl FnOnce(&mut ClusterConfig, &Survey) -> Result<T>,
) -> Result<T> {
    let survey = Survey::take_afresh(remote).await;
    check(&remote.config, &survey, nodes, caution)?;
    let witnesses: Vec<_> = survey.answers().map(|(node, _)| node).collect();
    ensure!(witnesses.iter().any(|it| !nodes.contains(it)), "no remaining node could be told");
    let mut fence = Fence { remote, nodes, caution, witnesses, plan: None };
    let outcome = fence.attempt(change).await;
    // A plan that is left behind does no harm while its decider answers: the next fence ends it.
    if let Some(plan) = fence.plan.clone() {
        _ = fence.end(&plan).await;
    }
    outcome
}

fn check(
    config: &ClusterConfig,
    survey: &Survey,
    nodes: &[NodeId],
    caution: Caution<'_>,
) -> Result<()> {
    let check = FenceCheck::of(&config.map, survey);
    let objection = match caution {
        Caution::Checked(unconcerned) => check.but_for(unconcerned).objection(nodes),
        Caution::Waiving(named) => (survey.waiver_for(&config.map, named))
            .and_then(|waiver| check.objection_to_waiver(&waiver, nodes)),
        Caution::Forced => None,
    };
    match objection {
        Some(why) => bail!(Refusal(why)),
        None => Ok(()),
    }
}

struct Fence<'a> {
    remote: &'a mut Remote,
    nodes: &'a [NodeId],
    caution: Caution<'a>,
    /// The nodes that have answered every call so far.
    witnesses: Vec<NodeId>,
    /// `None` until a decider has taken it.
    plan: Option<FencePlan>,
}

impl Fence<'_> {
    async fn attempt<T>(
        &mut self,
        change: impl FnOnce(&mut ClusterConfig, &Survey) -> Result<T>,
    ) -> Result<T> {
        let mut fenced = self.nodes.to_vec();
        let (FencePlan { run, decider, .. }, rivals) = self.leave_plan().await?;
        for rival in rivals {
            // Whoever fenced its decider has counted its nodes already.
            if self.end(&rival).await.is_err() && self.remote.config.admits(rival.decider) {
                fenced.extend(rival.nodes);
            }
        }
        let others = self.remote.config.nodes().filter(|node| !self.witnesses.contains(node));
        let others: Vec<_> = others.collect();
        let survey = Survey::take_afresh_without(self.remote, &others).await;
        check(&self.remote.config, &survey, &fenced, self.caution).map_err(|refusal| {
            match fenced.len() > self.nodes.len() {
                true => {
                    refusal.context("another command may have fenced nodes, and cannot be asked")
                }
                false => refusal,
            }
        })?;
        self.check_channels(&survey, &fenced).await?;

        let mut config = self.remote.config.clone();
        config.raise_landmarks(&survey.landmarks());
        let outcome = change(&mut config, &survey)?;
        let Some(news) = config.news_since(ConfigVersion::default()) else { return Ok(outcome) };
        let order = FenceOrder { run, news: serde_json::from_slice(&news)? };
        let done = self.remote.call::<()>(decider, Method::PUT, "/v1/admin/fence", &order).await;
        let name = self.remote.name(decider);
        done.with_context(|| format!("{name} did not confirm the change; see `roost status`"))?;
        self.remote.config = config;
        // The fenced nodes are told too, if they answer, so that they vouch for nobody.
        let absent = self.remote.tell_news(self.witnesses.iter().copied()).await?;
        self.witnesses.retain(|node| !absent.contains(node));
        Ok(outcome)
    }

    /// Refuses if a shard would recover from logs that lack what another shard remembers.
    async fn check_channels(&self, survey: &Survey, fenced: &[NodeId]) -> Result<()> {
        let map = &self.remote.config.map;
        let check = FenceCheck::of(map, survey);
        let concerned =
            survey.shards.iter().filter(|(_, it)| fenced.iter().any(|&node| it.needs(node)));
        let recovering = match self.caution {
            Caution::Waiving(named) => {
                let waiver = survey.waiver_for(map, named);
                Vec::from_iter(waiver.into_iter().flat_map(|it| it.shards.into_keys()))
            }
            _ => Vec::from_iter(concerned.map(|it| *it.0).filter(|&it| check.must_recover(it))),
        };
        if recovering.is_empty() || matches!(self.caution, Caution::Forced) {
            return Ok(());
        }
        let reports_but_from = async |absent: &[NodeId]| -> Result<Vec<ChannelReport>> {
            let asked = map.node_ids().filter(|it| check.hears(*it) && !absent.contains(it));
            let answers = self.remote.call_each(asked, Method::POST, CHANNELS, &recovering).await;
            let silent =
                |node| Refusal(format!("{} has stopped answering", self.remote.name(node)));
            answers.into_iter().map(|(node, answer)| answer.with_context(|| silent(node))).collect()
        };
        let (all, remaining) = (reports_but_from(&[]).await?, reports_but_from(fenced).await?);
        ChannelReport::check(&all, &remaining).map_err(|why| anyhow!(Refusal(why.to_string())))
    }

    /// Returns this plan and those of other commands. The decider takes it first, so that whoever
    /// finds it elsewhere can end it.
    async fn leave_plan(&mut self) -> Result<(FencePlan, Vec<FencePlan>)> {
        let (run, mut rivals, mut failure) = (fastrand::u64(..), BTreeMap::new(), None);
        let by_run = |plans: Vec<FencePlan>| plans.into_iter().map(|plan| (plan.run, plan));
        for &decider in self.witnesses.iter().filter(|node| !self.nodes.contains(node)) {
            let plan = FencePlan { run, nodes: self.nodes.to_vec(), decider };
            match self.remote.call(decider, Method::PUT, PLANS, &plan).await {
                Ok(plans) => {
                    rivals.extend(by_run(plans));
                    self.plan = Some(plan);
                    break;
                }
                Err(error) => failure = Some(error),
            }
        }
        let Some(plan) = &self.plan else {
            let failure = failure.context("no remaining node could be told")?;
            return Err(failure).context("no node could record the fence");
        };
        let others =
            Vec::from_iter(self.witnesses.iter().copied().filter(|&it| it != plan.decider));
        for (node, answer) in self.remote.call_each(others, Method::PUT, PLANS, plan).await {
            match answer {
                Ok(plans) => rivals.extend(by_run(plans)),
                Err(_) => self.witnesses.retain(|&witness| witness != node),
            }
        }
        Ok((plan.clone(), rivals.into_values().collect()))
    }

    /// Makes sure that the plan will not be carried out from now on. The witnesses forget it only
    /// once they know whether it was.
    async fn end(&mut self, FencePlan { run, decider, .. }: &FencePlan) -> Result<()> {
        let remote = &mut *self.remote;
        if remote.config.admits(*decider) {
            ensure!(self.witnesses.contains(decider), "its decider does not answer");
            let () = remote.call(*decider, Method::DELETE, PLANS, run).await?;
            let decided = remote.call(*decider, Method::GET, "/v1/admin/charter", &()).await?;
            remote.config.merge(&decided)?;
        }
        let absent = remote.tell_news(self.witnesses.iter().copied()).await?;
        self.witnesses.retain(|node| !absent.contains(node));
        remote.call_each::<()>(self.witnesses.iter().copied(), Method::DELETE, PLANS, run).await;
        Ok(())
    }
}
