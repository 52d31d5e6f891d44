//! `roost add`: makes room for a node, and for its site if that is new. Nothing is routed to the
//! node until it runs and has caught up.

use anyhow::{Context, Result, ensure};
use roost_client::{Method, Target};
use roost_config::{ConfigChange, Layout};
use roost_core::cluster::{MapChange, TopologySite};
use roost_core::ids::{NodeId, SiteId};
use roost_node::control::INVITATION_LIFE;

use super::join::{self, JoinToken};
use crate::founding::{Host, assign_ports};
use crate::operator::random_bytes;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The node's site, old or new
    site: String,
    /// Its address. It serves clients on the port, and peers on the next
    #[arg(value_name = "HOST[:PORT]")]
    host: Host,
    /// A new site's latitude
    #[arg(long, requires = "lon", allow_negative_numbers = true)]
    lat: Option<f64>,
    /// A new site's longitude
    #[arg(long, requires = "lat", allow_negative_numbers = true)]
    lon: Option<f64>,
}

pub async fn run(args: Args) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target).await?;
    let authority = remote.operator()?.authority()?;
    let config = &remote.config;
    ensure!(config.trusts(&authority), "the cluster does not trust the authority in this folder");
    let (scheme, _) = config.addresses[0].url.split_once("://").context("a URL has a scheme")?;
    let in_use = config.nodes().map(|node| config.addresses_of(node));
    let addresses = assign_ports(&[args.host], scheme, in_use)?.remove(0);
    let mut layout = Layout::of(config);
    layout.add_new(&args.site, &addresses);
    layout.look_up_names().await;
    layout.check_new()?;

    let site = match remote.config.map.site_named(&args.site) {
        Some(site) => site,
        None => add_site(&mut remote, args.site, args.lat.zip(args.lon)).await?,
    };
    let node = NodeId(remote.config.map.nodes.len() as u32);
    let absent = absent_nodes(&remote).await;
    let nonce = u32::from_le_bytes(random_bytes()?);
    remote
        .propose(ConfigChange::AddNode { site, absent: absent.clone(), addresses, nonce })
        .await?;
    super::update_listing(&remote).await?;

    let (name, identity) = (remote.name(node), authority.issue(&remote.config, node)?);
    if let Some(dir) = remote.dev_dir() {
        let folder = dir.join(name);
        join::write_folder(&folder, &remote.config, node, &identity)?;
        println!("Added {name}. Start it with: roost node --dir {}", folder.display());
        return Ok(());
    }
    let (token, invitation) = JoinToken::seal(&remote.config, node, identity, &absent)?;
    let () = remote.client()?.request(Method::PUT, "/v1/admin/invitations", &invitation).await?;
    let minutes = INVITATION_LIFE.as_secs() / 60;
    eprintln!("Added {name}. Its join token works once, within {minutes} minutes. On its machine:");
    eprintln!("  roost join --dir FOLDER TOKEN && roost node --dir FOLDER");
    println!("{token}");
    Ok(())
}

/// The nodes in service that are down or lost, which the new node's shards should not wait for.
async fn absent_nodes(remote: &Remote) -> Vec<NodeId> {
    let (map, reports) = (&remote.config.map, remote.reports_of(remote.config.nodes()).await);
    let is_up = |node| reports.iter().any(|(other, report)| *other == node && report.is_ok());
    map.node_ids().filter(|&node| map.is_in_service(node) && !is_up(node)).collect()
}

async fn add_site(remote: &mut Remote, name: String, place: Option<(f64, f64)>) -> Result<SiteId> {
    let (lat, lon) =
        place.with_context(|| format!("{name} is a new site: give --lat and --lon"))?;
    let site = TopologySite { name, lat, lon };
    site.check()?;
    let sites = &remote.config.map.sites;
    let id = SiteId(sites.len() as u16);
    let estimates = sites.iter().map(|other| (site.estimate_rtt_ms(&other.place()) * 1e3) as u32);
    let rtt_micros = estimates.collect();
    remote.propose(ConfigChange::Map(MapChange::AddSite { site, rtt_micros })).await?;
    Ok(id)
}
