//! `roost fault`: cuts and slows emulated links, and shifts clocks. Every running node has the
//! fault when it returns.

use anyhow::{Context, Result, bail, ensure};
use roost_client::{Error, Method};
use roost_config::{FAULTS_FILE, files};
use roost_core::ids::NodeId;
use roost_node::{Faults, Partition, Slow};

use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Fault {
    /// Cut the first sites from the second, in place of any earlier partition
    Partition {
        #[arg(value_name = "A,B")]
        from: String,
        #[arg(value_name = "C,D")]
        to: String,
        /// Lose only what the first sites send
        #[arg(long)]
        one_way: bool,
    },
    /// Replace the set of slow links. With none named, no link is slow
    Slow {
        /// Pairs of sites, such as nyc1:lon1
        #[arg(value_name = "A:B")]
        links: Vec<String>,
        /// The round trip of a slow link
        #[arg(long, default_value_t = 200.0)]
        rtt_ms: f64,
    },
    /// End the partition
    Heal,
    /// Shift one node's wall clock. The machine's own clock is left alone
    Clock {
        node: String,
        /// How far ahead of the machine's clock. Negative is behind, and 0 corrects it
        #[arg(long, allow_negative_numbers = true)]
        offset_ms: i64,
    },
}

pub async fn run(args: Targeted<Fault>) -> Result<()> {
    let change = args.action.into_change()?;
    let remote = Remote::connect(args.target).await?;
    let config = &remote.config;
    ensure!(config.mode.is_open(), "only `roost dev` and a test bed allow faults");
    change.check(&config.map).map_err(anyhow::Error::msg)?;

    // A frozen node would find changes queued in its sockets, and take them in any order.
    let (mut running, mut missed) = (Vec::new(), Vec::new());
    for (node, report) in remote.reports_of(config.nodes()).await {
        if report.is_ok() { running.push(node) } else { missed.push(node) }
    }
    let path = "/v1/admin/faults";
    for (node, answer) in remote.call_each(running, Method::PUT, path, &change).await {
        match answer {
            Ok(serde::de::IgnoredAny) => {}
            Err(Error::Unreachable { .. }) => missed.push(node),
            Err(error) => return Err(error).context(remote.name(node).to_owned()),
        }
    }
    for &node in &missed {
        leave_for(&remote, node, &change)?;
    }
    match &missed[..] {
        [] => println!("In force on every node."),
        _ => println!("In force. These get it when they are back: {}.", remote.names(&missed)),
    }
    Ok(())
}

/// Leaves the change where a stopped or paused dev node will find it. On a test bed, such a node
/// hears it from its peers instead.
fn leave_for(remote: &Remote, node: NodeId, change: &Faults) -> Result<()> {
    let Some(dir) = remote.dev_dir() else {
        return Ok(());
    };
    let path = dir.join(remote.name(node)).join(FAULTS_FILE);
    let mut faults: Faults = match path.exists() {
        true => serde_json::from_str(&files::read_text(&path)?)?,
        false => Faults::default(),
    };
    faults.apply(change.clone());
    files::write(&path, serde_json::to_vec(&faults)?)
}

impl Fault {
    fn into_change(self) -> Result<Faults> {
        let cut = |from, to, one_way| Faults {
            partition: Some(Partition { from, to, one_way }),
            ..Faults::default()
        };
        Ok(match self {
            Self::Partition { from, to, one_way } => {
                let (from, to) = (sites(&from), sites(&to));
                if let Some(site) = from.iter().find(|site| to.contains(site)) {
                    bail!("{site} is on both sides of the partition");
                }
                cut(from, to, one_way)
            }
            Self::Heal => cut(Vec::new(), Vec::new(), false),
            Self::Slow { links, rtt_ms } => {
                let links = links.iter().map(|link| parse_link(link)).collect::<Result<_>>()?;
                Faults { slow: Some(Slow { links, rtt_ms }), ..Faults::default() }
            }
            Self::Clock { node, offset_ms } => {
                Faults { clocks: [(node, offset_ms)].into(), ..Faults::default() }
            }
        })
    }
}

fn sites(list: &str) -> Vec<String> {
    list.split(',').map(|site| site.trim().to_owned()).collect()
}

fn parse_link(link: &str) -> Result<(String, String)> {
    let ends = link.split_once(':').filter(|(a, b)| a != b);
    let (a, b) = ends.with_context(|| format!("{link:?} is not two sites, such as nyc1:lon1"))?;
    Ok((a.to_owned(), b.to_owned()))
}
