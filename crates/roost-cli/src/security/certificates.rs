//! `roost certs`: replaces certificates and their authority while the cluster serves.
//!
//! Every node trusts a new authority before any shows its certificates, and the old one is dropped
//! only when none does. A step that stops halfway leaves the cluster whole, and can be run again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::Method;
use roost_config::{
    Authority, CONFIG_FILE, ClusterConfig, ConfigChange, NodeFolder, Settings, files,
};
use roost_core::ids::NodeId;

use crate::operator::Operator;
use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Make a new authority, and trust it beside the old. Nodes keep their certificates
    NewAuthority,
    /// Give every node a fresh certificate from the newest authority, and stop trusting any other
    Renew,
    /// Write a new key and certificate into a stopped node's folder, without calling the cluster
    Reissue { folder: PathBuf },
}

pub async fn run(args: Targeted<Action>) -> Result<()> {
    let operator = args.target.dir.as_deref().map(Operator::of).filter(Operator::exists);
    let operator = operator
        .context("this needs the operator's keys: name the folder of `roost init` with --dir")?;
    // Before the configuration is read, so that it has what the last run did.
    let _only_run = operator.lock()?;
    match args.action {
        Action::NewAuthority => new_authority(Remote::connect_agreed(args.target).await?).await,
        Action::Renew => renew(Remote::connect_agreed(args.target).await?).await,
        Action::Reissue { folder } => reissue(&operator, &folder),
    }
}

/// For a node whose certificate has ended or been revoked, and which therefore cannot be asked to renew it.
fn reissue(operator: &Operator, folder: &Path) -> Result<()> {
    let (name, config) =
        (Settings::load(folder)?.name, ClusterConfig::load(&folder.join(CONFIG_FILE))?);
    // The node may have been down since before the newest was made. Its peers still trust the one
    // that it knows, since `renew` drops none until every node has heard.
    let mut authorities = [operator.authority()?].into_iter().chain(operator.earlier_authorities());
    let authority = authorities.find(|it| config.trusts(it));
    let authority =
        authority.with_context(|| format!("{name} does not trust this operator's authority"))?;
    let node =
        config.map.node_named(&name).with_context(|| format!("no node is named {name:?}"))?;
    let _not_running = files::lock_folder(folder)?;
    authority.issue(&config, node)?.save(folder, NodeFolder::IDENTITY)?;
    println!("{name} has a new key and certificate.");
    Ok(())
}

async fn new_authority(mut remote: Remote) -> Result<()> {
    let (operator, authority) = (remote.operator()?, Authority::generate(&remote.config.id)?);
    let mut authorities = remote.config.authorities.clone();
    authorities.push(authority.0.certificate.clone());
    operator.set_trusted(&authorities)?;
    remote.propose(ConfigChange::SetAuthorities(authorities)).await?;
    operator.replace_authority(&authority)?;
    println!("The cluster trusts a new authority beside the old.");
    println!(
        "Give {} to its clients, then run `roost certs renew`.",
        operator.trusted_file().display()
    );
    Ok(())
}

async fn renew(mut remote: Remote) -> Result<()> {
    const AT_ONCE: usize = 32;

    let operator = remote.operator()?;
    let authority = operator.authority()?;
    ensure!(
        remote.config.trusts(&authority),
        "the cluster does not trust this operator's authority; run `roost certs new-authority`"
    );
    require_known_to_clients(&remote, &operator, &authority)?;
    // A node that had not heard of the authority would refuse the very peers that could tell it.
    remote.tell_every_node().await?;

    let renewals =
        stream::iter(remote.config.nodes()).map(|node| renew_one(&remote, &authority, node));
    let renewed: Vec<()> = renewals.buffer_unordered(AT_ONCE).try_collect().await?;
    operator.forget_earlier_authorities()?;
    let only = vec![authority.0.certificate];
    if remote.config.authorities != only {
        remote.propose(ConfigChange::SetAuthorities(only.clone())).await?;
    }
    operator.set_trusted(&only)?;
    let heard = remote.tell_every_node().await;
    heard.context("some nodes may still trust the old authority; run it again")?;
    println!("All {} nodes have fresh certificates, under one authority.", renewed.len());
    Ok(())
}

/// Clients have copies of the operator's file, and would refuse a certificate that it cannot check.
fn require_known_to_clients(
    remote: &Remote,
    operator: &Operator,
    authority: &Authority,
) -> Result<()> {
    let file = operator.trusted_file();
    if files::read_text(&file).is_ok_and(|it| it.contains(&authority.0.certificate)) {
        return Ok(());
    }
    operator.set_trusted(&remote.config.authorities)?;
    bail!(
        "{} lacked the newest authority, and has it now; give it to the cluster's clients, then run \
         this again",
        file.display()
    )
}

async fn renew_one(remote: &Remote, authority: &Authority, node: NodeId) -> Result<()> {
    const PATH: &str = "/v1/admin/certificate";

    let renewal = async {
        let present: String = remote.call(node, Method::GET, PATH, &()).await?;
        let fresh = authority.renew(&remote.config, node, &present)?;
        anyhow::Ok(remote.call(node, Method::PUT, PATH, &fresh).await?)
    };
    renewal.await.with_context(|| format!("cannot renew {}", remote.name(node)))
}
