//! What a node is busy with just now, for `roost top` and the console.

use std::time::{Duration, Instant};

use roost_config::SYSTEM_TENANT;
use roost_core::cluster::ClusterMap;
use roost_core::route::{LinkHealth, LinkState};
use serde::{Deserialize, Serialize};

use crate::clock;
use crate::control::Control;
use crate::control::catalog::Name;

/// Rates come from two readings this far apart, so a node keeps no history for them.
const WINDOW: Duration = Duration::from_millis(500);
const MAX_HOT_OBJECTS: usize = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub healthy: bool,
    /// The site at the centre of the node's region.
    pub region: String,
    /// Each is a rate: so many a second.
    pub turns: f64,
    pub writes: f64,
    pub moves: f64,
    pub shed: f64,
    /// Objects that are in memory at their owner here.
    pub live_objects: usize,
    /// The busiest first.
    pub hot_objects: Vec<HotObject>,
    pub slow_links: Vec<SlowLink>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotObject {
    #[serde(flatten)]
    pub name: Name,
    pub turns: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowLink {
    /// A site.
    pub to: String,
    pub state: String,
    pub expected_ms: f64,
}

impl Activity {
    pub(super) async fn sample(node: &Control) -> Self {
        let (began, before) =
            (Instant::now(), node.with_node(|core| core.context().counters.clone()));
        tokio::time::sleep(WINDOW).await;
        let seconds = began.elapsed().as_secs_f64();
        let rate = |before: u64, after: u64| ((after - before) as f64 / seconds).round();
        node.with_runners(|core, owners| {
            let cx = core.context();
            let hottest = owners.hot_objects(clock::now().instant, MAX_HOT_OBJECTS).into_iter();
            let links = core.router().link_health(cx).into_iter();
            Self {
                healthy: core.shards().healthy(cx),
                region: cx.map.site(cx.map.site_of(cx.me).region).name.clone(),
                turns: rate(before.turns, cx.counters.turns),
                writes: rate(before.writes, cx.counters.writes),
                moves: rate(before.moves, cx.counters.moves),
                shed: rate(before.shed, cx.counters.shed),
                live_objects: owners.live_objects(),
                hot_objects: hottest
                    .filter(|hot| hot.object.tenant() != SYSTEM_TENANT)
                    .map(|hot| HotObject {
                        name: Name::from(&hot.object),
                        turns: hot.turns_per_second,
                    })
                    .collect(),
                slow_links: links.filter_map(|link| SlowLink::of(&cx.map, &link)).collect(),
            }
        })
        .await
    }
}

impl SlowLink {
    fn of(map: &ClusterMap, link: &LinkHealth) -> Option<Self> {
        let site_name = |node| map.site_of(node).name.clone();
        let state = match link.state {
            LinkState::Healthy => return None,
            LinkState::Slow => format!("slow: {} ms", link.round_trip.as_millis()),
            LinkState::Detoured(relay) => format!("detoured through {}", site_name(relay)),
            LinkState::Silent => "silent".to_owned(),
        };
        Some(Self {
            to: site_name(link.peer),
            state,
            expected_ms: link.expected.as_secs_f64() * 1e3,
        })
    }
}
