//! `roost init`: founds a cluster across machines, without calling any of them.

use std::iter::repeat_n;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_config::{Layout, Mode, files};
use roost_core::cluster::{ClusterMap, Topology};

use super::machines::{self, Host, Machine};
use crate::{listing, output};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("machines").required(true))]
pub struct Args {
    /// Where to write the cluster's folders
    #[arg(long)]
    dir: PathBuf,
    /// The sites. Round trips may be left out, except on a test bed: the cluster measures them
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// One node. Repeat it for each
    #[arg(long, value_name = "SITE=HOST[:PORT]", group = "machines")]
    node: Vec<Machine>,
    /// A file with one `SITE HOST[:PORT]` on each line
    #[arg(long, value_name = "FILE", group = "machines")]
    nodes: Option<PathBuf>,
    /// Machines to deal the sites out to, in turn. Only a test bed may have fewer than sites
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', group = "machines")]
    hosts: Vec<Host>,
    /// With --hosts, how many nodes each site has
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with_all = ["node", "nodes"])]
    #[arg(value_parser = nodes_per_site())]
    nodes_per_site: u16,
    // Off by default, since anyone who reaches such a cluster controls it. It gains no speed. Give
    // it to try load and faults on a private network. See
    // journal/bugs/test-bed-on-every-interface.md.
    /// Emulate the topology's links, allow `roost fault`, and ask for no tokens
    #[arg(long)]
    test_bed: bool,
    // Off by default, since tokens would travel in the clear. It spares the node its clients' TLS,
    // which was not measured apart from tokens; journal/call-cost.md has both together. Give it only
    // if a proxy ends TLS and the path from there is private.
    /// Serve clients without TLS, behind a proxy that has it
    #[arg(long)]
    plain_http: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (mode, parse): (_, fn(&str) -> _) = match args.test_bed {
        true => (Mode::TestBed, Topology::parse),
        false => (Mode::Production, Topology::parse_or_estimate),
    };
    let topology = super::read_topology(&args.topology, parse)?;
    let hosts = hosts_by_site(&topology, &args.machines(&topology)?)?;
    let counts = hosts.iter().map(|hosts| hosts.len().try_into()).collect::<Result<Vec<_>, _>>()?;
    let scheme = if args.test_bed || args.plain_http { "http" } else { "https" };
    let addresses = machines::assign_ports(&hosts.concat(), scheme, [])?;

    let mut layout = Layout::empty(mode);
    let sites = topology.sites.iter().zip(&hosts).flat_map(|(site, its)| repeat_n(site, its.len()));
    sites.zip(&addresses).for_each(|(site, addresses)| layout.add_new(&site.name, addresses));
    layout.look_up_names().await;
    layout.check_new().map_err(|why| anyhow!("{why}, or found a --test-bed for trials"))?;

    let config =
        super::found(&args.dir, mode, ClusterMap::found_with(&topology, &counts), addresses)?;
    let nodes = listing::of(&config);
    listing::write(&args.dir, &nodes)?;

    let (dir, id, sites) = (args.dir.display(), &config.id, counts.len());
    let folders: String =
        nodes.iter().map(|node| format!("  {dir}/{:<12} {}\n", node.name, node.url)).collect();
    output::print(&format_args!(
        "Founded cluster {id} with {} nodes in {sites} sites.\n\n{folders}\n\
         Move each folder to its machine, and run there: roost node --dir FOLDER\n\
         Keep {dir}/operator private and backed up. Then: roost status --dir {dir}\n",
        nodes.len()
    ))
}

impl Args {
    fn machines(&self, topology: &Topology) -> Result<Vec<Machine>> {
        if let Some(path) = &self.nodes {
            let machines = machines::parse_list(&files::read_text(path)?);
            return machines.with_context(|| format!("in {}", path.display()));
        }
        // Neighbours in the topology land on different machines, and so do a shard's members.
        let dealt =
            topology.sites.iter().zip(self.hosts.iter().cycle()).flat_map(|(site, host)| {
                vec![
                    Machine { site: site.name.clone(), host: host.clone() };
                    self.nodes_per_site.into()
                ]
            });
        Ok(dealt.chain(self.node.iter().cloned()).collect())
    }
}

fn hosts_by_site(topology: &Topology, machines: &[Machine]) -> Result<Vec<Vec<Host>>> {
    let mut hosts = vec![Vec::new(); topology.sites.len()];
    for Machine { site, host } in machines {
        match topology.sites.iter().position(|known| known.name == *site) {
            Some(position) => hosts[position].push(host.clone()),
            None => bail!("the node at {} is in {site:?}, which the topology lacks", host.name),
        }
    }
    for (site, hosts) in topology.sites.iter().zip(&hosts) {
        ensure!(!hosts.is_empty(), "the site {} has no node", site.name);
    }
    Ok(hosts)
}

pub fn nodes_per_site() -> impl clap::builder::TypedValueParser<Value = u16> {
    // A site has 240 slots to a group, so a node past the sixtieth would get none for its shards.
    clap::value_parser!(u16).range(1..=60)
}
