//! `roost restore`: finds an object's past in the continuous backup, and has its data put back.

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_core::ids::ClusterId;
use roost_node::admin::backup::Record;
use roost_node::control::catalog::Name;

use super::past::{ObjectArgs, Past};
use super::source::When;
use crate::backup::put_back::{Options, PastObject, PutBack, Source, Timers};
use crate::doubts::Doubts;
use crate::remote::Remote;
use crate::remote::shipping::cluster_time;

#[derive(clap::Args)]
#[command(mut_arg("replace", |it| it.help("With --as: overwrite the data that the other id has")))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    object: ObjectArgs,
    /// Such as 2027-01-05T09:30:00Z or 10m-ago. `roost history` gives the time of each version
    #[arg(long, value_name = "TIME")]
    at: When,
    /// Leave the object alone, and give its old data to this id of the same class, without timers
    #[arg(long = "as", value_name = "ID")]
    copy: Option<String>,
    #[command(flatten)]
    options: Options,
}

pub async fn run(
    Args { target, object, at, copy, mut options }: Args,
    doubts: &Doubts,
) -> Result<()> {
    let mut name = Name::from(&object.key()?);
    let mut remote = Remote::connect_agreed(target).await?;
    let (reader, now) = (object.reader(&remote).await?, cluster_time(&remote).await?);
    let Past { at, pages, config } = object.past(reader, at, now, doubts).await?;
    let had_data = pages.first().is_some_and(|first| first.page.schema.is_some());
    ensure!(had_data, "nothing was changed: {name} had no data as of {at}");
    let mut past = PastObject::new();
    for record in pages.into_iter().filter_map(|page| Record::of(page, &config.map)) {
        past.add(record.coming_from(ClusterId::of(&config.id)))?;
    }
    if let Some(id) = copy {
        // A timer keeps its lineage, so the copy's effects would have the keys of the original's.
        ensure!(options.timers != Some(Timers::Then), "a copy cannot have the object's timers");
        (name.id, options.timers) = (id, Some(Timers::Now));
    } else {
        options.replace = true;
    }
    let (mut shapes, is_deployed) = config.shapes_of(&name.tenant, &name.class);
    options.retire.retain(|name| !is_deployed || !shapes.retire(name));
    let source = Source { object: past, time: at.to_string(), shapes: Some(shapes), is_deployed };
    let put_back = PutBack::prepare(&mut remote, &name, source, &options).await?;
    if options.dry_run {
        println!("This was a dry run: nothing was changed.");
        return Ok(());
    }
    put_back.carry_out().await
}
