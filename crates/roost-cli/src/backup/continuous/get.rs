//! `roost get`: an object's data, as it is or as it was.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use roost_client::{Method, Target};
use roost_core::owner::DATA_PREFIX;
use roost_core::owner::backup::Exported;
use roost_disk::fields::Fields;
use roost_node::admin::cuts::Packed;
use roost_node::admin::data::ObjectData;
use roost_node::control::catalog::Name;

use super::past::{ObjectArgs, inspect};
use super::source::When;
use crate::backup::shards::{PATIENCE, PAUSE};
use crate::doubts::Doubts;
use crate::output::print_json;
use crate::remote::Remote;

#[derive(clap::Args)]
#[command(mut_arg("from", |from| from.requires("at")))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    object: ObjectArgs,
    /// As of this time, from the continuous backup: such as 2027-01-05T09:30:00Z, 10m-ago or latest
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
}

pub async fn run(Args { target, object, at }: Args, doubts: &Doubts) -> Result<()> {
    let name = Name::from(&object.key()?);
    let (data, config, when) = if let Some(when) = at {
        let (reader, now) = object.reader_of(target).await?;
        let past = object.past(reader, when, now, doubts).await?;
        (data_in(past.pages), past.config, format!("as of {}", past.at))
    } else {
        let remote = Remote::connect(target).await?;
        remote.config.require_tenant_ever(&name.tenant)?;
        (present_data(&remote, &name).await?, remote.config, "now".to_owned())
    };
    let Some(ObjectData { version, schema: Some(_), rows }) = data else {
        bail!("{name} has no data {when}");
    };
    let (shapes, _) = config.shapes_of(&name.tenant, &name.class);
    let class = shapes.class(&name.class);
    print_json(&Fields::of(&rows, class)?)?;
    eprintln!("That is {name} {when}, at version {version}.");
    Ok(())
}

pub fn data_in(pages: Vec<Exported>) -> Option<ObjectData> {
    let (version, schema) = pages.first().map(|first| (first.page.version, first.page.schema))?;
    let rows = pages.into_iter().flat_map(|it| it.page.rows);
    let own = rows.filter(|(row, _)| row.starts_with(DATA_PREFIX));
    let mut rows = Vec::from_iter(own.map(|(row, value)| (row.slice(DATA_PREFIX.len()..), value)));
    // Those of an object that was moving come in two runs.
    rows.sort();
    Some(ObjectData { version, schema, rows })
}

async fn present_data(remote: &Remote, name: &Name) -> Result<Option<ObjectData>> {
    let began = Instant::now();
    loop {
        let found = inspect(remote, name).await?;
        if !found.exists {
            return Ok(None);
        }
        let owner = remote.client_of(remote.node_named(&found.owner)?).without_retries().build()?;
        match owner.request(Method::POST, "/v1/admin/data", &(found.shard, name)).await {
            Ok(Packed(data)) => return Ok(Some(data)),
            Err(error) if error.is_passing() && began.elapsed() < PATIENCE => {}
            Err(error) => return Err(error).with_context(|| format!("cannot read {name}")),
        }
        tokio::time::sleep(PAUSE).await;
    }
}
