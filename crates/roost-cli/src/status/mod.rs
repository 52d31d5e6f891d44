//! `roost status`: what serves, what waits for what, and what to do about it.

mod apps;
pub mod audits;
mod backup;
mod confinements;
mod fence_check;
mod migrations;
mod node_line;
mod outage;
mod partitions;
mod settings;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use roost_client::Target;
use roost_config::{ClusterConfig, Layout, Mode};
use roost_core::cluster::{MEMBERS, NodeState, Restored};
use roost_core::ids::{NodeId, ShardId};
use roost_disk::Usage;
use roost_node::exec::blocks::Block;
use serde::Serialize;

use self::backup::BackupHealth;
pub use self::confinements::confinements_in_the_way;
pub use self::fence_check::FenceCheck;
use self::node_line::{NodeLine, State};
pub use self::outage::Outage;
use self::partitions::Partition;
pub use self::survey::Survey;
use crate::output::{self, Table};
use crate::remote::{KnownBlocks, Remote};

/// In a larger cluster, only the nodes that need attention are listed.
const MAX_NODES_LISTED: usize = 40;
const MAX_SHARDS_NAMED: usize = 8;
const RENEW_WITHIN_DAYS: i64 = 60;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print JSON, with every node
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Status {
    cluster: String,
    mode: Mode,
    /// Every node is up, is confirmed and can run all that the others can, every shard serves
    /// with five current copies, all metros reach each other, no node keeps lost writes,
    /// no two sites share a machine, no app is in trouble, and any backup keeps up.
    healthy: bool,
    backup_is_behind: bool,
    shards: usize,
    shards_serving: usize,
    /// Those that serve with fewer than five current copies.
    shards_short: usize,
    nodes: Vec<NodeLine>,
    /// The nodes of each machine that holds more than one site.
    shared_machines: Vec<Vec<String>>,
    partitions: Vec<Partition>,
    /// The worst first.
    findings: Vec<Finding>,
    blocks: Vec<Block>,
    /// The tenants that an import has shut, or that are a rehearsal.
    restored: BTreeMap<String, Restored>,
    /// Why work of deployed apps waits.
    app_troubles: Vec<String>,
    /// Things to do that concern no one shard.
    advice: Vec<String>,
}

/// Shards that have the same trouble.
#[derive(Serialize)]
struct Finding {
    shards: Vec<ShardId>,
    serving: bool,
    waits_for: Vec<String>,
    advice: String,
}

pub async fn run(args: Args) -> Result<()> {
    let mut remote = Remote::connect(args.target).await?;
    let survey = Survey::take_afresh(&mut remote).await;
    let (partitions, backup) =
        tokio::join!(Partition::find_all(&remote, &survey), BackupHealth::ask(&remote, &survey));
    let mut status = Status::of(&remote, &survey, partitions, backup);
    let map = &remote.config.map;
    let is_up = |node| survey.answers().any(|it| it.0 == node);
    let is_out = |&node: &NodeId| map.node(node).state != NodeState::Active || !is_up(node);
    let out: Vec<_> = map.node_ids().filter(is_out).collect();
    status.advice.extend(confinements_in_the_way(&remote, &survey, &out).await);
    if args.json { output::print_json(&status) } else { output::print(&status) }
}

impl Status {
    fn of(
        remote: &Remote,
        survey: &Survey,
        partitions: Vec<Partition>,
        backup: BackupHealth,
    ) -> Self {
        let lines = survey.reports.iter().map(|(node, report)| NodeLine::of(remote, *node, report));
        let nodes: Vec<_> = lines.collect();
        let shards_serving = survey.shards.values().filter(|shard| shard.serving).count();
        let shards_short = survey.shards.values().filter(|it| it.serving && it.is_short()).count();
        let is_whole = shards_serving == survey.shards.len() && shards_short == 0;
        let serves_well = |it: &survey::ShardView| it.serving && it.copies.len() >= MEMBERS - 1;
        let is_safe = survey.shards.values().all(serves_well);
        let shared_machines = shared_machines(remote, survey);
        let mut app_troubles = apps::troubles(remote, survey);
        app_troubles.extend(migrations::failures(survey));
        Self {
            cluster: remote.config.id.clone(),
            mode: remote.config.mode,
            healthy: is_whole
                && partitions.is_empty()
                && app_troubles.is_empty()
                && !backup.is_behind
                && !has_lost_writes(&nodes)
                && shared_machines.is_empty()
                && nodes.iter().all(|node| node.is_up() && node.build_lacks.is_empty()),
            backup_is_behind: backup.is_behind,
            shards: survey.shards.len(),
            shards_serving,
            shards_short,
            blocks: KnownBlocks::of(&survey.reports).in_force(),
            restored: remote
                .config
                .restored_tenants()
                .map(|(name, it)| (name.into(), it))
                .collect(),
            findings: findings(remote, survey),
            advice: (partitions.iter().map(Partition::advice))
                .chain(
                    remote
                        .config
                        .restored_tenants()
                        .filter_map(|(name, _)| remote.config.advice_on_restore(name)),
                )
                .chain(advice_on_fence(remote, survey))
                .chain(shared_machines.iter().map(|names| advice_on_sharing(names)))
                .chain(crate::accept_time::Troubles::of(survey.answers()).advice())
                .chain(audits::advice(remote, survey))
                .chain(advice_on_disks(&nodes, is_safe))
                .chain(migrations::under_way(survey))
                .chain(apps::lacks(survey))
                .chain(settings::advice(remote, survey))
                .chain(settings::advice_on_key_sets(remote, survey))
                .chain(backup.advice)
                .chain(general_advice(remote, survey, &nodes))
                .collect(),
            nodes,
            app_troubles,
            shared_machines,
            partitions,
        }
    }
}

fn has_lost_writes(nodes: &[NodeLine]) -> bool {
    nodes.iter().any(|node| node.disk.as_ref().is_some_and(|disk| disk.has_lost_writes))
}

fn findings(remote: &Remote, survey: &Survey) -> Vec<Finding> {
    let mut alike: BTreeMap<_, Vec<ShardId>> = BTreeMap::new();
    for (&shard, view) in &survey.shards {
        let advice = view.advice.as_deref().or((!view.serving).then_some("is changing its leader"));
        if let Some(advice) = advice {
            alike.entry((view.serving, advice, &view.waits_for)).or_default().push(shard);
        }
    }
    let finding = |((serving, advice, waits_for), shards): ((_, &str, &Vec<_>), _)| Finding {
        shards,
        serving,
        waits_for: waits_for.iter().map(|&node| remote.name(node).to_owned()).collect(),
        advice: advice.to_owned(),
    };
    alike.into_iter().map(finding).collect()
}

/// Names a command only if it would be allowed, and would end some shard's wait.
fn advice_on_fence(remote: &Remote, survey: &Survey) -> Option<String> {
    // Both commands write to the ledger, which cannot serve until nodes have the time.
    if survey.answers().all(|(_, report)| report.seeks_time) {
        return None;
    }
    let check = FenceCheck::of(&remote.config.map, survey);
    let is_down = |&node: &NodeId| remote.config.map.has_node(node) && !check.hears(node);
    let stopped =
        survey.shards.iter().filter(|(shard, it)| !it.serving && check.must_recover(**shard));
    let awaited =
        stopped.map(|(_, view)| &view.waits_for).filter(|nodes| nodes.iter().all(is_down));
    let union = |sets: &[&Vec<NodeId>]| {
        let nodes = BTreeSet::from_iter(sets.iter().copied().flatten().copied());
        Vec::from_iter(nodes.into_iter().filter(|&node| remote.config.admits(node)))
    };
    let mut awaited = Vec::from_iter(awaited);
    let nodes = union(&awaited);
    // No waiver helps a shard that lacks most of its members, and that keeps none from the others.
    awaited.retain(|nodes| nodes.len() <= MEMBERS / 2);
    let few = union(&awaited);
    let map = &remote.config.map;
    let recovery_without = |nodes: &[NodeId]| {
        let waiver = survey.waiver_for(map, nodes)?;
        let names = remote.names(nodes);
        let (flag, condition) = match audits::leaves_no_slack(&remote.config, survey, &waiver) {
            true => (
                " --without-audit",
                " Do so only if none of the remaining disks was restored from a copy: one old disk \
                 can lose writes, and give objects two owners.",
            ),
            false => ("", ""),
        };
        check.objection_to_waiver(&waiver, nodes).is_none().then(|| {
            format!(
                "If {names} cannot be started soon, run `roost recover --without {names}{flag}`, \
                 which fences nobody.{condition}"
            )
        })
    };
    let names = remote.names(&nodes);
    (!nodes.is_empty()).then(|| match (check.objection(&nodes), recovery_without(&nodes)) {
        (None, Some(recovery)) => {
            format!("{recovery} If they will never return, run `roost declare-lost {names}`.")
        }
        (None, None) => format!("If {names} will never return, run `roost declare-lost {names}`."),
        (Some(why), _) => match recovery_without(&few) {
            Some(recovery) => format!("{recovery} Do not fence {names}: {why}."),
            None => format!("Do not fence {names}: {why}."),
        },
    })
}

fn shared_machines(remote: &Remote, survey: &Survey) -> Vec<Vec<String>> {
    let mut layout = Layout::of(&remote.config);
    for (node, report) in survey.answers() {
        if let Some(boot_id) = &report.boot_id {
            layout.note_boot_id(remote.name(node), boot_id);
        }
    }
    layout.shared_machines()
}

fn advice_on_sharing(names: &[String]) -> String {
    format!(
        "{} run on one machine, but are not all in one site. Losing it, alone or with one other \
         site, could lose acknowledged writes. For each of those sites but one, `roost add` a \
         node on another machine, and then `roost remove` the old one.",
        names.join(" ")
    )
}

/// Four copies make it safe, since the fifth may have no room beside what was set aside.
fn advice_on_disks(nodes: &[NodeLine], is_safe: bool) -> Vec<String> {
    let names_where = |test: fn(&Usage) -> bool| {
        let nodes = nodes.iter().filter(|node| node.disk.as_ref().is_some_and(test));
        let names: Vec<_> = nodes.map(|node| node.name.as_str()).collect();
        (!names.is_empty()).then(|| names.join(" "))
    };
    let verdict = match is_safe {
        true => "Every shard serves with four or five current copies, so it is no longer needed.",
        false => "Keep it: it may hold the only copy of an acknowledged write.",
    };
    let forked = names_where(|disk| disk.has_lost_writes).map(|names| {
        format!(
            "WRITES WERE LOST: a shard recovered without {names}, and lacks writes that were committed \
             there. The data that was set aside there may be their only copy. See the runbook."
        )
    });
    let abandoned = names_where(|disk| disk.has_abandoned_writes && !disk.has_lost_writes);
    let abandoned = abandoned.map(|names| {
        format!(
            "A recovery left out the last writes of {names}, which are in data/abandoned-writes/ there. \
             None was acknowledged, unless other disks had gone back. See the runbook."
        )
    });
    let aside = names_where(|disk| disk.set_aside_bytes > 0 && !disk.has_lost_writes);
    let aside = aside.map(|names| format!("Data was set aside on {names}. {verdict}"));
    let full = names_where(|disk| disk.free_bytes < disk.size_bytes / 10).map(|names| {
        format!(
            "Less than a tenth of the disk is free on {names}. Shards refuse new data before most of their disks are full, and a node stops if its own is."
        )
    });
    forked.into_iter().chain(abandoned).chain(aside).chain(full).collect()
}

fn general_advice(remote: &Remote, survey: &Survey, nodes: &[NodeLine]) -> Vec<String> {
    let (config, mut advice) = (&remote.config, Vec::new());
    let is_stranded = |&node: &NodeId| !config.admits(node) && config.map.is_in_service(node);
    let stranded: Vec<_> = config.map.node_ids().filter(is_stranded).collect();
    if !stranded.is_empty() {
        let names = remote.names(&stranded);
        advice.push(format!(
            "Declared lost: {names}. Add replacements, then run `roost remove {names}`."
        ));
    }
    let is_awaited = |node: &&NodeLine| node.state == State::Joining && !node.is_running();
    for NodeLine { name, .. } in nodes.iter().filter(is_awaited) {
        advice.push(format!(
            "{name} was added but is not running. Start it, or `roost remove {name}`."
        ));
    }
    let has_left = |&node: &NodeId| !config.admits(node) && config.voiding(node).is_some();
    for node in config.map.node_ids().filter(has_left) {
        let name = remote.name(node);
        advice.push(format!("{name} never joined. `roost remove {name}` ends its empty shards."));
    }
    advice.extend(advice_on_founders(remote, survey));
    advice.extend(advice_on_builds(nodes));
    let least_days = nodes.iter().filter_map(|node| node.certificate_days_left).min();
    if let Some(days) = least_days.filter(|&days| days < RENEW_WITHIN_DAYS) {
        advice.push(format!("A certificate ends in {days} days. Run `roost certs renew`."));
    }
    if config.authorities.len() > 1 {
        advice.push("An old authority is still trusted. `roost certs renew` ends that.".to_owned());
    }
    advice
}

/// Names what keeps each running node from joining. Its shards are in no finding.
fn advice_on_founders(remote: &Remote, survey: &Survey) -> BTreeSet<String> {
    let map = &remote.config.map;
    let check = FenceCheck::of(map, survey);
    let advice = |shard| {
        let anchor = map.shard(shard).anchor;
        // Once its shards serve, it still has to hear every member's time.
        let serving = survey.shards.get(&shard).filter(|_| check.hears(anchor));
        let awaited =
            serving.map_or_else(|| check.awaited_founders(shard), |it| it.waits_for.clone());
        (map.is_joining(anchor) && !awaited.is_empty()).then(|| {
            let (name, names) = (remote.name(anchor), remote.names(&awaited));
            let or_remove = match check.objection(&awaited) {
                _ if !has_five_sites_without(&remote.config, &awaited) => {
                    ", or `roost add` a replacement for each".to_owned()
                }
                None => format!(", or `roost remove {names}`"),
                Some(_) => String::new(),
            };
            format!("{name} cannot join while it waits for {names}. Start those{or_remove}.")
        })
    };
    map.live_shards().filter_map(advice).collect()
}

/// Says which nodes run which build, unless all run one that lacks nothing.
fn advice_on_builds(nodes: &[NodeLine]) -> Vec<String> {
    let mut builds: BTreeMap<_, Vec<&str>> = BTreeMap::new();
    for node in nodes {
        if let Some(build) = &node.build {
            builds.entry((build, node.build_lacks.join(", "))).or_default().push(&node.name);
        }
    }
    let is_mixed = builds.len() > 1;
    let line = |((build, lacks), names): ((_, String), Vec<_>)| {
        let runs = match names.len() {
            count @ MAX_NODES_LISTED.. => format!("Build {build} runs on {count} nodes."),
            _ => format!("Build {build} runs on {}.", names.join(" ")),
        };
        match lacks.is_empty() {
            true => is_mixed.then_some(runs),
            false => Some(format!(
                "{runs} It lacks {lacks}, so work for that waits there. Deploy a build that has \
                 it, or `roost retire` what is gone for good."
            )),
        }
    };
    builds.into_iter().filter_map(line).collect()
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cluster, shards, shards_serving, nodes, .. } = self;
        let verdict = match self.healthy {
            true if self.restored.values().any(|&it| it != Restored::Rehearsal) => {
                "healthy, but A RESTORED TENANT IS SHUT"
            }
            true => "healthy",
            false if !self.partitions.is_empty() => "PARTITIONED",
            false if shards_serving == shards && has_lost_writes(nodes) => {
                "serving, but WRITES WERE LOST"
            }
            false
                if shards_serving == shards
                    && nodes.iter().any(|it| !it.build_lacks.is_empty()) =>
            {
                "serving, but NOT EVERY NODE CAN RUN EVERYTHING"
            }
            false if shards_serving == shards && !self.shared_machines.is_empty() => {
                "serving, but SITES SHARE A MACHINE"
            }
            false if shards_serving == shards && !self.app_troubles.is_empty() => {
                "serving, but WORK OF AN APP WAITS"
            }
            false if shards_serving == shards && self.backup_is_behind => {
                "serving, but THE BACKUP IS BEHIND"
            }
            false if shards_serving == shards => "serving, but degraded",
            false => "NOT SERVING EVERYTHING",
        };
        let running = nodes.iter().filter(|node| node.is_running()).count();
        writeln!(f, "Cluster {cluster} is {verdict}.")?;
        writeln!(
            f,
            "{running} of {} nodes are running, and {shards_serving} of {shards} shards serve.",
            nodes.len()
        )?;
        if self.shards_short > 0 {
            writeln!(f, "{} of those have fewer than five current copies.", self.shards_short)?;
        }

        let mut table =
            Table::new(["NODE", "STATE", "LEADS", "MEMBER OF", "RELEASE", "BUILD", "URL", ""]);
        for node in nodes.iter().filter(|node| nodes.len() <= MAX_NODES_LISTED || !node.is_up()) {
            let [release, build, detail] =
                [&node.release, &node.build, &node.detail].map(|it| it.as_deref().unwrap_or(""));
            table.row([
                &node.name,
                &node.state,
                &node.leads,
                &node.member_of,
                &release,
                &build,
                &node.url,
                &detail,
            ]);
        }
        table.write_unless_empty(f)?;
        self.findings.iter().try_for_each(|finding| write!(f, "\n{finding}"))?;
        for block in &self.blocks {
            let or_deploy = if block.crash.is_some() { ", as does a new build" } else { "" };
            let block = output::printable(&block.to_string());
            writeln!(f, "\nBlock: {block}. `roost unblock` ends that{or_deploy}.")?;
        }
        self.app_troubles
            .iter()
            .chain(&self.advice)
            .try_for_each(|advice| writeln!(f, "\n{advice}"))
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named: Vec<_> =
            self.shards.iter().take(MAX_SHARDS_NAMED).map(ShardId::to_string).collect();
        let more = match self.shards.len() - named.len() {
            0 => String::new(),
            more => format!(" and {more} more"),
        };
        let label = if self.serving { "Degraded" } else { "Waiting" };
        writeln!(f, "{label}: shards {}{more}\n  Each {}.", named.join(" "), self.advice)
    }
}

/// The map counts sites too, but must not ask which are lost, since fences come in no order.
pub fn has_five_sites_without(config: &ClusterConfig, nodes: &[NodeId]) -> bool {
    let sites_without = |leaving: &[NodeId]| {
        let stays = |node: &NodeId| config.admits(*node) && !leaving.contains(node);
        config.map.sites.iter().filter(|site| site.nodes.iter().any(stays)).count()
    };
    sites_without(nodes) >= MEMBERS.min(sites_without(&[]))
}
