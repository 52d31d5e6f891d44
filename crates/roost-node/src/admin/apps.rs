//! What may be asked about one tenant's app, under `/v1/admin/apps/TENANT/`, by an admin or its deployer.

use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request};
use roost_config::{AppChange, Author, ClusterConfig, ConfigChange, Deploy, TenantApp};
use roost_sdk::runtime::{Caller, DeployNumber};
use tokio::time::timeout;

use super::succession::{self, Succession};
use super::{once, releases, require_addressee};
use crate::clock;
use crate::control::allowances::MAX_CHANGE_BYTES;
use crate::control::{Control, allowances, ledger, release_files, secrets};
use crate::exec::releases::ReleaseReport;
use crate::exec::releases::console::{LogPage, LogQuery};
use crate::hub::file_work::beside;
use crate::reply::{Methods, Problem, Response, json, parse};

const PREFIX: &str = "/v1/admin/apps/";
/// A query that gives the app's last change, as its command saw that.
pub const AFTER: &str = "after=";
/// A command takes a node that is silent for much longer to be down.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub fn path(tenant: &str, action: &str) -> String {
    format!("{PREFIX}{tenant}/{action}")
}

/// The tenant and the action.
pub(super) fn parts_of(path: &str) -> Option<(&str, &str)> {
    path.strip_prefix(PREFIX)?.split_once('/')
}

/// All that a deployer may ask under `/v1/admin/`.
pub(crate) async fn serve_deployer(
    node: &Control,
    own: &str,
    request: &Request<Bytes>,
) -> Result<Response, Problem> {
    require_addressee(node, request.uri().query())?;
    let forbidden = |detail: &str| Err(Problem::new(403, "forbidden", detail));
    let path = request.uri().path();
    match (path, parts_of(path)) {
        ("/v1/admin/charter" | "/v1/admin/charter/agreed", _)
            if request.method() == Method::GET =>
        {
            if path.ends_with("/agreed") {
                ledger::refresh(node).await?;
            }
            let (config, own) = (node.folder().config(), own.to_owned());
            Ok(beside(move || json(&config.as_seen_by(&own))).await)
        }
        (_, None | Some((_, "spans"))) => forbidden("this request needs an admin token"),
        (_, Some((tenant, _))) if tenant != own => forbidden("this token is for another tenant"),
        (_, Some((_, "change"))) if is_for_admins(&parse(request.body())?) => {
            forbidden("this change needs an admin token")
        }
        (_, Some(parts @ (_, action))) => {
            allowances::charge(node, own, action, request.body()).await?;
            serve(node, parts, request).await
        }
    }
}

fn is_for_admins(change: &AppChange) -> bool {
    match change {
        AppChange::Deploy(_) | AppChange::Retire(_) | AppChange::NewSecrets { .. } => false,
        AppChange::Import(_) | AppChange::ImportSpans(_) | AppChange::Claim { .. } => true,
    }
}

pub(super) async fn serve(
    node: &Control,
    (tenant, action): (&str, &str),
    request: &Request<Bytes>,
) -> Result<Response, Problem> {
    node.folder()
        .glance()
        .require_tenant(tenant)
        .map_err(|why| Problem::new(404, "no_such_tenant", why))?;
    let (mut methods, body) = (Methods::new(request.method()), request.body());
    if !methods.take(Method::PUT) {
        return Err(methods.refusal());
    }
    Ok(match action {
        "stored" => json(&releases::are_stored(node, tenant, &parse(body)?).await?),
        "upload" => json(&releases::upload(node, parse(body)?).await?),
        "load" => json(&releases::load(node, tenant, parse(body)?).await),
        "spans" => json(&succession::spans_of(node, tenant, &parse(body)?).await?),
        "change" if body.len() > MAX_CHANGE_BYTES => {
            let detail =
                format!("an app's declarations take at most {} MiB", MAX_CHANGE_BYTES >> 20);
            return Err(Problem::new(413, "too_large", detail));
        }
        "change" => {
            let after = request.uri().query().and_then(|it| it.strip_prefix(AFTER)?.parse().ok());
            json(&change(node, tenant, (parse(body)?, after), request.extensions().get()).await?)
        }
        "report" => json(&report(node, tenant, parse(body)?).await),
        "log" => json(&read_log(node, tenant, parse(body)?).await),
        "secret" => json(&secrets::set(node, tenant, parse(body)?, once(request)?).await?),
        "secret-names" => json(&secrets::names(node, tenant).await?),
        _ => return Err(Problem::not_found()),
    })
}

/// Returns the app as it is afterwards. Repeating the call is harmless.
async fn change(
    node: &Control,
    tenant: &str,
    (change, after): (AppChange, Option<usize>),
    caller: Option<&Caller>,
) -> Result<TenantApp, Problem> {
    if let AppChange::Deploy(deploy) = &change
        && releases::are_stored(node, tenant, &deploy.bundle).await?.contains(&false)
    {
        return Err(Problem::new(422, "bad_amendment", "the cluster lacks a file of the release"));
    }
    while let config = node.folder().config()
        && !is_repeat(&config, tenant, &change, after)
    {
        let mut change = change.clone();
        if let AppChange::Deploy(deploy) = &mut change {
            deploy.author = match caller {
                Some(Caller::Server(name)) => {
                    Some(Author { name: name.clone(), at: clock::wall() })
                }
                _ => None,
            };
        }
        if let (AppChange::Deploy(deploy), Some(app)) = (&mut change, config.apps.get(tenant)) {
            let succession = Succession::of(node, tenant, app, deploy).await?;
            let is_new = !app.has_admitted(deploy);
            deploy.ends = succession.spans_cut_short();
            if is_new {
                let fits = beside(move || succession.check_keys()).await;
                fits.map_err(|why| Problem::new(422, "bad_amendment", why))?;
            }
        }
        let change = ConfigChange::App { tenant: tenant.into(), change };
        match ledger::propose(node, config.change_count(), change).await {
            Err(problem) if problem.code == "overtaken" => ledger::refresh(node).await?,
            proposed => {
                proposed?;
                break;
            }
        }
    }
    let own = node.clone();
    tokio::spawn(async move { release_files::remove_unused(&own).await });
    Ok(node.folder().config().apps.get(tenant).cloned().unwrap_or_default())
}

fn is_repeat(
    config: &ClusterConfig,
    tenant: &str,
    change: &AppChange,
    after: Option<usize>,
) -> bool {
    let is_same = |made: &AppChange| match (made, change) {
        // These may be made more than once. Any other change has a nonce, or names the one before it.
        (_, AppChange::Retire(_) | AppChange::Import(_)) if after.is_none() => false,
        (AppChange::Deploy(made), AppChange::Deploy(new)) => {
            let as_filled_in =
                || Deploy { ends: made.ends.clone(), author: made.author.clone(), ..*new.clone() };
            made.after == new.after && **made == as_filled_in()
        }
        _ => made == change,
    };
    config.changes_after(after.unwrap_or(0)).iter().any(
        |it| matches!(it, ConfigChange::App { tenant: of, change } if of == tenant && is_same(change)),
    )
}

/// Waits a little for the node to serve that deploy.
async fn report(node: &Control, tenant: &str, deploy: DeployNumber) -> ReleaseReport {
    let releases = &node.exec.releases;
    if node.folder().glance().latest_deploy() < deploy {
        // Peers pass the news on too, but only with their next message.
        let node = node.clone();
        tokio::spawn(async move { ledger::refresh(&node).await });
    }
    let _ = timeout(LONGEST_WAIT, releases.until_serving(tenant, deploy)).await;
    releases.report(tenant)
}

/// Waits a little for a line.
async fn read_log(node: &Control, tenant: &str, query: LogQuery) -> LogPage {
    let console = &node.exec.releases.tenant(tenant).console;
    if let Some(cursor) = query.after {
        let _ = timeout(LONGEST_WAIT, console.until_past(cursor)).await;
    }
    console.read(&query, clock::now())
}
