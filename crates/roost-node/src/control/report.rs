//! What a node says of itself and of its cluster.

use std::collections::{BTreeMap, BTreeSet};

use roost_config::{ClusterConfig, ConfigVersion, Mode, OwnSettings, expiry_of};
use roost_core::ids::ShardId;
use roost_core::owner::ConversionReport;
use roost_core::shard::Status;
use roost_disk::Usage;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::control::Control;
use crate::exec::blocks::BlockList;
use crate::exec::releases::AppTrouble;
use crate::net::connection::WireVersions;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub release: String,
    pub wire: WireVersions,
    /// Of the app, as `--version` gives it.
    #[serde(default)]
    pub build: String,
    /// What other builds of the app can run, and this one cannot.
    #[serde(default)]
    pub build_lacks: Vec<String>,
    /// By tenant.
    #[serde(default)]
    pub app_troubles: BTreeMap<String, AppTrouble>,
    /// By tenant: what a release that it runs lacks of its others.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub app_lacks: BTreeMap<String, BTreeSet<String>>,
    /// `None` from a release that knows nothing of blocks.
    pub blocks: Option<BlockList>,
    /// What `/healthz` says.
    pub healthy: bool,
    /// Every shard that is anchored on it can commit.
    pub serving: bool,
    /// It has handed over, and enough of its shards' other members answer that it can stop.
    pub drained: bool,
    /// It leads nothing, and no request passes through it.
    #[serde(default)]
    pub has_handed_over: bool,
    /// How many effects wait, if they are so many that it refuses new work.
    #[serde(default)]
    pub effect_backlog: Option<usize>,
    /// In seconds since the Unix epoch.
    pub certificate_expiry: Option<i64>,
    #[serde(rename = "edition")]
    pub config_version: ConfigVersion,
    /// How far most wall clocks are ahead of the node's time, if that awaits an operator.
    #[serde(default)]
    pub clock_dispute_ms: Option<i64>,
    /// It has no time, and only an operator can give it one.
    #[serde(default, rename = "is_in_doubt_of_time")]
    pub awaits_time_order: bool,
    /// It has no time, and serves nothing until it has.
    #[serde(default)]
    pub seeks_time: bool,
    /// `None` from release 0.4.0.
    pub own_settings: Option<OwnSettings>,
    /// The URL of each key set whose last fetch failed, and why.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_set_failures: Vec<(String, String)>,
    /// Those that it leads, and whose objects' askers all know of their asks. See `finish-upgrade`.
    #[serde(default)]
    pub shards_with_no_old_asks: Vec<ShardId>,
    /// Some of its objects whose schema migration is long, or has failed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub migrations: Vec<ConversionReport>,
    pub status: Status,
    /// `None` if the disk does not answer.
    pub disk: Option<Usage>,
    /// The kernel's, so it is the same for all nodes on one machine.
    pub boot_id: Option<String>,
}

impl NodeReport {
    pub(crate) async fn of(node: &Control) -> Self {
        let certificate_expiry = expiry_of(&node.folder().certificate()).ok();
        let (config, build) = (node.folder().config(), &node.exec.build);
        let (config_version, build_lacks) =
            (config.config_version(), build.gaps(&config).missing());
        let releases = &node.exec.releases;
        let (app_troubles, app_lacks) = (releases.troubles(), releases.lacks());
        node.with_runners(|core, owners| {
            let has_handed_over =
                core.shards().leads_nothing() && core.router().may_stop(crate::clock::instant());
            let drained = has_handed_over && core.can_be_spared();
            let (shards, cx) = (core.shards(), core.context());
            let status = shards.status(cx);
            let effects = core.effects(crate::clock::instant());
            Self {
                release: env!("CARGO_PKG_VERSION").to_owned(),
                wire: WireVersions::of_this_build(&config.map),
                build: build.name.clone(),
                build_lacks,
                app_troubles,
                app_lacks,
                blocks: Some(node.exec.blocks.list()),
                healthy: shards.healthy(cx) && build.is_admitted() && node.exec.has_had_its_apps(),
                serving: shards.anchored_serve(cx),
                drained,
                has_handed_over,
                effect_backlog: effects.is_overloaded.then_some(effects.waiting),
                certificate_expiry,
                config_version,
                clock_dispute_ms: cx.clock.dispute_ms(),
                own_settings: Some((&node.folder().settings).into()),
                key_set_failures: node.key_sets.failures(),
                awaits_time_order: cx.clock.awaits_order(),
                seeks_time: cx.clock.seeks_time(),
                shards_with_no_old_asks: owners.shards_with_no_old_asks(),
                migrations: owners.conversions(),
                status,
                disk: None,
                boot_id: None,
            }
        })
        .await
    }

    /// Also asks the kernel and the disk, which may take a moment.
    pub(crate) async fn with_disk(node: &Control) -> Self {
        let disk = node.disk_usage().await;
        Self { disk, boot_id: crate::clock::boot_id().ok(), ..Self::of(node).await }
    }

    pub fn is_ready(&self) -> bool {
        self.healthy && self.serving
    }
}

/// The body of `/v1/cluster`: what a client needs to choose its gateways.
pub(crate) fn describe(config: &ClusterConfig) -> Value {
    let map = &config.map;
    let entry = |node| {
        let (info, url) = (map.node(node), &config.addresses_of(node).url);
        json!({"name": info.name, "site": map.site(info.site).name, "url": url})
    };
    let nodes: Vec<_> = config.nodes().filter(|&node| map.is_in_service(node)).map(entry).collect();
    let (test_bed, reads_tokens) = (config.mode.is_open(), config.mode != Mode::TestBed);
    json!({"test_bed": test_bed, "reads_tokens": reads_tokens, "nodes": nodes, "topology": map.topology()})
}
