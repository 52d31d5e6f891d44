//! `roost list`: the objects of a class, printed as they are found, in no particular order.

use std::pin::pin;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Method, Target};
use roost_node::admin::catalog::Summary;
use roost_node::config::DEFAULT_TENANT;

use super::{Batch, Catalog, Filter};
use crate::output::{print, printable};
use crate::remote::Gateways;
use crate::status::Outage;

const BATCHES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only this class
    class: Option<String>,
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
    let filter = Filter { tenant: Some(args.tenant), class: args.class };
    let catalog = Catalog::gather_without(&remote, &outage, &filter).await?;
    let gateways = &Gateways::new(&remote);
    let summarize = |batch: Result<Batch>| async move {
        let Batch { node, names } = batch?;
        let summaries: Vec<Summary> =
            gateways.near(node)?.request(Method::PUT, "/v1/admin/summaries", &names).await?;
        anyhow::Ok(stream::iter(summaries).map(anyhow::Ok))
    };
    let summaries =
        stream::iter(catalog.batches()).map(summarize).buffer_unordered(BATCHES_AT_ONCE);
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

/// Fixed widths, since the rows to come are not known.
fn row([class, site, version, bytes, id]: [&str; 5]) -> String {
    format!("{class:<12} {site:<8} {version:>9} {bytes:>9}  {id}\n")
}
