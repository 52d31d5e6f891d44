//! `roost list`: the objects of a class, printed as they are found.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::Result;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use roost_client::{Method, Target};
use roost_config::DEFAULT_TENANT;
use roost_node::control::catalog::{MAX_LISTED, Name, Summary};
use roost_node::control::ids::{IdPage, IdQuery, MAX_IDS};

use super::{Batch, Catalog, Filter, check_filter};
use crate::output::{print, printable};
use crate::remote::{Gateways, Remote};
use crate::status::Outage;

const BATCHES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only this class
    class: Option<String>,
    /// Only the ids that start with this. With a class, they come in order
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    prefix: Option<String>,
    /// Whose objects to list
    #[arg(long, default_value = DEFAULT_TENANT)]
    tenant: String,
    /// Stop after this many
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print a JSON array, with one object on each line
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (remote, outage) = Outage::connect(args.target).await?;
    let filter = Filter { tenant: Some(args.tenant.clone()), class: args.class.clone() };
    let batches = match args.prefix {
        Some(prefix) if outage.is_empty() => {
            check_filter(&remote, &filter).await?;
            let (tenant, limit) = (args.tenant, args.limit.unwrap_or(MAX_IDS).clamp(1, MAX_IDS));
            let classes = args.class.map_or_else(|| classes_of(&remote, &tenant), |it| [it].into());
            let listings = classes.into_iter().map(|class| {
                let (tenant, prefix) = (tenant.clone(), prefix.clone());
                Box::pin(in_order(&remote, IdQuery { tenant, class, prefix, after: None, limit }))
            });
            let batches = stream::iter(Vec::from_iter(listings)).flatten_unordered(BATCHES_AT_ONCE);
            batches.map_ok(|names| (None, names)).left_stream()
        }
        prefix => {
            let catalog = Catalog::gather_without(&remote, &outage, &filter).await?;
            let wanted = move |Batch { node, mut names }| {
                names.retain(|name| name.id.starts_with(prefix.as_deref().unwrap_or("")));
                (Some(node), names)
            };
            stream::iter(catalog.batches()).map_ok(wanted).right_stream()
        }
    };
    let (gateways, any) = (&Gateways::new(&remote), &remote.client()?);
    let summarize = |(node, names): (Option<_>, Vec<Name>)| async move {
        let client = node.map_or(Ok(any.clone()), |node| gateways.near(node))?;
        let summaries: Vec<Summary> = match names.is_empty() {
            true => Vec::new(),
            false => client.request(Method::PUT, "/v1/admin/summaries", &names).await?,
        };
        anyhow::Ok(stream::iter(summaries).map(anyhow::Ok))
    };
    let summaries = batches.map_ok(summarize).try_buffered(BATCHES_AT_ONCE);
    let mut summaries = pin!(summaries.try_flatten().take(args.limit.unwrap_or(usize::MAX)));

    print(&if args.json {
        "[".to_owned()
    } else {
        row(["CLASS", "SITE", "VERSION", "BYTES", "ID"])
    })?;
    let mut separator = "";
    while let Some(summary) = summaries.try_next().await? {
        if args.json {
            print(&format_args!("{separator}\n{}", serde_json::to_string(&summary)?))?;
        } else {
            let Summary { name, site, version, bytes, size_is_exact } = summary;
            let size = format!("{bytes}{}", if size_is_exact { "" } else { "+" });
            print(&row([&name.class, &site, &version.to_string(), &size, &printable(&name.id)]))?;
        }
        separator = ",";
    }
    print(&if args.json { "\n]\n" } else { "" })?;
    outage.require_none()
}

/// All that the tenant can have objects of.
fn classes_of(remote: &Remote, tenant: &str) -> BTreeSet<String> {
    let deployed =
        remote.config.apps.get(tenant).into_iter().flat_map(|app| app.shapes.all_class_names());
    remote.config.shapes.all_class_names().chain(deployed).cloned().collect()
}

/// In batches that are small enough for a gateway that is far from their objects.
fn in_order(remote: &Remote, query: IdQuery) -> impl Stream<Item = Result<Vec<Name>>> {
    let read = move |query: Option<IdQuery>| async move {
        let Some(query) = query else { return Ok(None) };
        let IdPage { ids, next } =
            remote.client()?.request(Method::PUT, "/v1/admin/ids", &query).await?;
        let name = |id: &String| Name {
            tenant: query.tenant.clone(),
            class: query.class.clone(),
            id: id.clone(),
        };
        let batches = ids.chunks(MAX_LISTED / 4).map(|ids| Ok(ids.iter().map(name).collect()));
        let batches = stream::iter(Vec::from_iter(batches));
        anyhow::Ok(Some((batches, next.map(|last| IdQuery { after: Some(last), ..query }))))
    };
    stream::try_unfold(Some(query), read).try_flatten()
}

/// Fixed widths, since the rows to come are not known.
fn row([class, site, version, bytes, id]: [&str; 5]) -> String {
    format!("{class:<12} {site:<8} {version:>9} {bytes:>9}  {id}\n")
}
