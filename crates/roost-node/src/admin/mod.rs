//! What operators may ask of a node, under `/v1/admin/`, and the console page.
//!
//! The HTTP layer has checked the admin token before anything here runs. The exceptions are the
//! console's static files, the description of the cluster, and joining, which has its own token.

pub mod activity;
pub mod apps;
pub mod backup;
pub mod confinements;
mod console;
pub mod cuts;
pub mod data;
pub mod failed;
mod fences;
mod reach;
pub mod reconciling;
pub mod releases;
pub mod restoring;
mod succession;
pub mod time;

use std::fmt::Display;

use bytes::Bytes;
use http::Method;
use roost_config::{ClusterConfig, ConfigChange, SYSTEM_TENANT, check_new_key};
use roost_core::cluster::NodeState;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

pub use self::fences::{FenceOrder, FencePlan};
pub use self::reach::REACH_TIMEOUT;
use crate::control::{
    Control, NodeReport, Once, blocks, bookmarks, catalog, drains, ids, key_sets, ledger, report,
    secrets, shipping,
};
use crate::reply::{Methods, Problem, Response, json, parse, unusable};

const ADDRESSEE: &str = "node=";

/// A change to the configuration as it is after that many changes.
#[derive(Serialize, Deserialize)]
pub struct Proposal {
    pub after: usize,
    #[serde(rename = "amendment")]
    pub change: ConfigChange,
}

/// A joining node's identity, which only its join token unseals.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub id: String,
    pub sealed: String,
}

/// What a join token is exchanged for.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub sealed: String,
    #[serde(rename = "charter")]
    pub config: ClusterConfig,
}

pub(crate) async fn serve(
    node: Control,
    request: http::Request<Bytes>,
) -> Result<Response, Problem> {
    let (node, folder, body) = (&node, node.folder(), request.body());
    require_addressee(node, request.uri().query())?;
    if let Some(parts) = apps::parts_of(request.uri().path()) {
        return apps::serve(node, parts, &request).await;
    }
    let mut methods = Methods::new(request.method());
    Ok(match request.uri().path() {
        "/v1/cluster" if methods.take(Method::GET) => json(&report::describe(&folder.config())),
        "/v1/admin/node" if methods.take(Method::GET) => json(&NodeReport::with_disk(node).await),
        "/v1/admin/activity" if methods.take(Method::GET) => {
            json(&activity::Activity::sample(node).await)
        }
        "/v1/admin/reach" if methods.take(Method::POST) => {
            json(&reach::unreached(node, parse(body)?).await)
        }
        "/v1/admin/trace" if methods.take(Method::GET) => {
            let busy = || Problem::new(409, "tracing", "another trace is being recorded");
            json(&crate::hub::trace::record().await.ok_or_else(busy)?)
        }
        "/v1/admin/list" if methods.take(Method::POST) => {
            json(&catalog::list(node, parse(body)?).await?)
        }
        "/v1/admin/ids" if methods.take(Method::PUT) => json(&ids::page(node, parse(body)?).await?),
        "/v1/admin/confinements" if methods.take(Method::POST) => {
            json(&confinements::read(node, parse(body)?).await?)
        }
        // For the command of 0.5.0.
        "/v1/admin/in-use" if methods.take(Method::PUT) => {
            let uses = restoring::uses(node, parse(body)?).await?;
            json(&Vec::from_iter(uses.into_iter().map(|(name, _)| name)))
        }
        restoring::USES if methods.take(Method::PUT) => {
            json(&restoring::uses(node, parse(body)?).await?)
        }
        restoring::CLEAR if methods.take(Method::PUT) => {
            json(&restoring::clear(node, parse(body)?).await?)
        }
        restoring::BOOKMARK if methods.take(Method::PUT) => {
            let (tenant, order): (String, _) = parse(body)?;
            json(&bookmarks::serve(node, (&tenant, ""), order).await?.bookmark)
        }
        "/v1/admin/summaries" if methods.take(Method::PUT) => {
            json(&catalog::summarize(node, parse(body)?).await?)
        }
        "/v1/admin/failed" if methods.take(Method::PUT) => {
            json(&failed::pass_on(node, parse(body)?, once(&request)).await?)
        }
        "/v1/admin/backup/order" if methods.take(Method::POST) => {
            json(&cuts::order(node, parse(body)?).await?)
        }
        "/v1/admin/backup/read" if methods.take(Method::POST) => {
            cuts::read(node, parse(body)?).await?
        }
        "/v1/admin/backup/check" if methods.take(Method::POST) => {
            json(&shipping::check(parse(body)?).await?)
        }
        "/v1/admin/backup/secret" if methods.take(Method::PUT) => {
            json(&secrets::set(node, SYSTEM_TENANT, parse(body)?, once(&request)?).await?)
        }
        "/v1/admin/backup/erasure" if methods.take(Method::PUT) => {
            json(&ledger::note_erasure(node, parse(body)?).await?)
        }
        "/v1/admin/backup/erasures-after" if methods.take(Method::PUT) => {
            json(&ledger::erasures_after(node, parse(body)?).await?)
        }
        "/v1/admin/backup/progress" if methods.take(Method::GET) => {
            json(&shipping::Report::of(node))
        }
        "/v1/admin/data" if methods.take(Method::POST) => data::read(node, parse(body)?).await?,
        "/v1/admin/data/text" if methods.take(Method::POST) => {
            data::show(node, parse(body)?).await?
        }
        "/v1/admin/has-class" if methods.take(Method::POST) => {
            json(&data::has_class(node, &parse(body)?))
        }
        "/v1/admin/import" if methods.take(Method::PUT) => {
            json(&backup::import(node, parse(body)?).await)
        }
        "/v1/admin/put-back" if methods.take(Method::PUT) => {
            backup::put_back(node, parse(body)?, once(&request)).await?
        }
        "/v1/admin/reconciling/plan" if methods.take(Method::PUT) => {
            // A node that has missed the app's deploy would find nothing to reconcile.
            ledger::refresh(node).await?;
            json(&reconciling::plan(node, &parse::<String>(body)?)?)
        }
        "/v1/admin/reconciling/call" if methods.take(Method::PUT) => {
            json(&reconciling::call(node, parse(body)?).await?)
        }
        "/v1/admin/charter" if methods.take(Method::GET) => charter(node).await,
        "/v1/admin/charter/agreed" if methods.take(Method::GET) => {
            ledger::refresh(node).await?;
            charter(node).await
        }
        "/v1/admin/amendments" if methods.take(Method::PUT) => {
            json(&propose(node, parse(body)?).await?)
        }
        "/v1/admin/news" if methods.take(Method::PUT) => {
            let news = body.clone();
            let learned = node.with_files(move |node| node.folder().learn(&news)).await;
            json(&learned.map_err(unusable("bad_news"))?)
        }
        "/v1/admin/fence-plan" if methods.take(Method::PUT) => {
            let plan = parse(body)?;
            json(&node.with_files(|node| fences::keep(node, plan)).await?)
        }
        "/v1/admin/fence-plan" if methods.take(Method::DELETE) => {
            let run = parse(body)?;
            json(&node.with_files(move |node| fences::forget(node, run)).await?)
        }
        "/v1/admin/channels" if methods.take(Method::POST) => {
            let recovering: Vec<_> = parse(body)?;
            let report = node.with_runners(|core, owners| {
                owners.channel_report(core.context(), core.shards(), &recovering)
            });
            json(&report.await)
        }
        "/v1/admin/audit" if methods.take(Method::PUT) => {
            let (shard, peers) = parse(body)?;
            node.input(Input::AuditWithout(shard, peers));
            json(&())
        }
        "/v1/admin/fence" if methods.take(Method::PUT) => {
            let order = parse(body)?;
            json(&node.with_files(move |node| fences::carry_out(node, &order)).await?)
        }
        "/v1/admin/drain" if methods.take(Method::PUT) => {
            json(&drains::begin(node, parse(body)?).await)
        }
        "/v1/admin/drain" if methods.take(Method::DELETE) => {
            json(&drains::take_back(node, parse(body)?).await)
        }
        "/v1/admin/blocks" if methods.take(Method::PUT) => {
            node.exec.blocks.merge(parse(body)?);
            let not_saved = |why| Problem::new(500, "not_saved", format!("{why:#}"));
            json(&blocks::save(node).await.map_err(not_saved)?)
        }
        "/v1/admin/has-handler" if methods.take(Method::POST) => {
            json(&blocks::has_handler(node, &parse::<String>(body)?))
        }
        "/v1/admin/releases/download" if methods.take(Method::PUT) => {
            json(&releases::download(node, parse(body)?).await?)
        }
        time::PATH if methods.take(Method::GET) => json(&time::Clocks::of(node)),
        time::PATH if methods.take(Method::PUT) => {
            let time::Order { process, order } = parse(body)?;
            node.input(Input::AcceptTime(process, order));
            json(&())
        }
        "/v1/admin/leave" if methods.take(Method::PUT) => json(&node.with_files(leave).await?),
        "/v1/admin/certificate" if methods.take(Method::GET) => json(&folder.certificate()),
        "/v1/admin/certificate" if methods.take(Method::PUT) => {
            let pem = parse(body)?;
            let replaced = node.with_files(|node| node.folder().replace_certificate(pem)).await;
            json(&replaced.map_err(unusable("bad_certificate"))?)
        }
        "/v1/admin/invitations" if methods.take(Method::PUT) => {
            let Invitation { id, sealed } = parse(body)?;
            json(&ledger::invite(node, &id, &sealed).await?)
        }
        "/v1/admin/join" if methods.take(Method::POST) => json(&welcome(node, parse(body)?).await?),
        path => console::file(path)
            .filter(|_| methods.take(Method::GET))
            .ok_or_else(|| methods.refusal())?,
    })
}

/// Only a request that needs them is refused for its key or its stamp.
fn once(request: &http::Request<Bytes>) -> Result<Option<Once>, Problem> {
    request.extensions().get::<Result<Once, Problem>>().cloned().transpose()
}

async fn charter(node: &Control) -> Response {
    let config = node.folder().config();
    crate::hub::file_work::beside(move || json(&*config)).await
}

/// The path of a request that is meant for one node, and not for another that has its address now.
pub fn addressed_to(node: NodeId, path: &str) -> String {
    format!("{path}?{ADDRESSEE}{node}")
}

fn require_addressee(node: &Control, query: Option<&str>) -> Result<(), Problem> {
    let addressee = query.and_then(|query| query.strip_prefix(ADDRESSEE));
    if addressee.is_some_and(|id| id != node.me().to_string()) {
        let detail = format!("another node, {}, has this address", node.folder().settings.name);
        return Err(Problem::new(409, "other_node", detail));
    }
    Ok(())
}

async fn propose(node: &Control, proposal: Proposal) -> Result<(), Problem> {
    let Proposal { after, change } = proposal;
    if let ConfigChange::AddTokenKey(key) = &change {
        let detail = "that is not the JWK of a public key for EdDSA, ES256 or RS256, \
                      or its `use`, `alg` or `key_ops` says that it is for something else";
        check_new_key(key)
            .map_err(|why| Problem::new(422, "bad_key", format!("{detail}: {why}")))?;
    }
    if let ConfigChange::AddKeySet(set) = &change {
        // Otherwise it is a repeat, or the ledger will refuse it.
        ledger::refresh(node).await?;
        if node.folder().config().with_proposal(&change).is_ok() {
            key_sets::fetch_first(node, set).await?;
        }
    }
    ledger::propose(node, after, change).await
}

/// Stops a node that has been replaced, as SIGTERM does, so its clients go elsewhere undelayed.
fn leave(node: &Control) -> Result<(), Problem> {
    if node.map().node(node.me()).state == NodeState::Active {
        return Err(Problem::new(409, "in_service", "`roost remove` has not retired this node"));
    }
    let failed = |error: &dyn Display| Problem::new(500, "cannot_leave", error);
    node.folder().close_for_good().map_err(|error| failed(&error))?;
    kill_process(getpid(), Signal::TERM).map_err(|error| failed(&error))
}

async fn welcome(node: &Control, id: String) -> Result<Welcome, Problem> {
    // Anyone may call this, so what reaches the ledger is kept small.
    if id.len() > 64 {
        return Err(Problem::new(422, "bad_arguments", "that is not a join token"));
    }
    // First, since nothing may fail once the token is spent.
    ledger::refresh(node).await?;
    let sealed = ledger::redeem(node, &id).await?;
    Ok(Welcome { sealed, config: ClusterConfig::clone(&node.folder().config()) })
}
