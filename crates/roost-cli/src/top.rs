//! `roost top`: the hottest objects, the busiest sites and the slow links.

use std::collections::BTreeMap;
use std::fmt;
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use roost_client::{Method, Target};
use roost_node::admin::activity::{Activity, HotObject, SlowLink};
use serde::Serialize;

use crate::output::{self, Table};
use crate::remote::Remote;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// How many objects, sites and links to show
    #[arg(long, value_name = "N", default_value_t = 10)]
    limit: usize,
    /// Print once, even on a terminal
    #[arg(long)]
    once: bool,
    /// Print JSON, once
    #[arg(long)]
    json: bool,
}

/// Each list has the busiest or worst first. Rates are a second's worth.
#[derive(Default, Serialize)]
struct Top {
    total: Load,
    objects: Vec<At<HotObject>>,
    sites: Vec<At<Load>>,
    slow_links: Vec<At<SlowLink>>,
}

#[derive(Serialize)]
struct At<T> {
    site: String,
    #[serde(flatten)]
    it: T,
}

#[derive(Default, Serialize)]
struct Load {
    nodes: usize,
    nodes_down: usize,
    turns: f64,
    writes: f64,
    moves: f64,
    shed: f64,
    live_objects: usize,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = Remote::connect(args.target).await?;
    let sample = async || Top::sample(&remote, args.limit).await;
    if args.json {
        return output::print_json(&sample().await);
    } else if args.once || !std::io::stdout().is_terminal() {
        return output::print(&sample().await);
    }
    loop {
        output::print(&format!("{CLEAR_SCREEN}{}", sample().await))?;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

impl Top {
    async fn sample(remote: &Remote, limit: usize) -> Self {
        let (config, mut top) = (&remote.config, Self::default());
        let mut sites = BTreeMap::<_, Load>::new();
        for (node, answer) in
            remote.call_each(config.nodes(), Method::GET, "/v1/admin/activity", &()).await
        {
            let site = &config.map.site_of(node).name;
            top.total.add(answer.as_ref().ok());
            sites.entry(site.clone()).or_default().add(answer.as_ref().ok());
            if let Ok(Activity { hot_objects, slow_links, .. }) = answer {
                top.objects.extend(hot_objects.into_iter().map(|it| At { site: site.clone(), it }));
                top.slow_links
                    .extend(slow_links.into_iter().map(|it| At { site: site.clone(), it }));
            }
        }
        top.sites = sites.into_iter().map(|(site, it)| At { site, it }).collect();
        top.sites.sort_by_key(|site| std::cmp::Reverse((site.it.nodes_down, site.it.turns as u64)));
        top.objects.sort_by_key(|object| std::cmp::Reverse(object.it.turns));
        top.slow_links.sort_by_key(|link| (link.site.clone(), link.it.to.clone()));
        top.slow_links.dedup_by_key(|link| (link.site.clone(), link.it.to.clone()));
        top.objects.truncate(limit);
        top.sites.truncate(limit);
        top.slow_links.truncate(limit);
        top
    }
}

impl Load {
    fn add(&mut self, node: Option<&Activity>) {
        self.nodes += 1;
        let Some(node) = node else {
            self.nodes_down += 1;
            return;
        };
        self.turns += node.turns;
        self.writes += node.writes;
        self.moves += node.moves;
        self.shed += node.shed;
        self.live_objects += node.live_objects;
    }

    fn up(&self) -> String {
        format!("{}/{}", self.nodes - self.nodes_down, self.nodes)
    }
}

impl fmt::Display for Top {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Load { turns, writes, moves, shed, .. } = self.total;
        let up = self.total.up();
        writeln!(
            f,
            "{up} nodes up. Each second: {turns} turns, {writes} writes, {moves} moves, {shed} shed."
        )?;

        let mut table = Table::new(["HOT OBJECT", "SITE", "TURNS/S"]);
        for At { site, it } in &self.objects {
            table.row([&it.name, site, &it.turns]);
        }
        table.write_unless_empty(f)?;

        let mut table =
            Table::new(["SITE", "NODES UP", "TURNS/S", "WRITES/S", "MOVES/S", "SHED/S", "AWAKE"]);
        for At { site, it } in &self.sites {
            table.row([
                site,
                &it.up(),
                &it.turns,
                &it.writes,
                &it.moves,
                &it.shed,
                &it.live_objects,
            ]);
        }
        table.write_unless_empty(f)?;

        let mut table = Table::new(["SLOW LINK", "USUAL MS", "STATE"]);
        for At { site, it } in &self.slow_links {
            table.row([&format!("{site}:{}", it.to), &format!("{:.1}", it.expected_ms), &it.state]);
        }
        table.write_unless_empty(f)
    }
}
