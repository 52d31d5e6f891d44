//! `roost import --only`: finds objects in an export, and has the data of each put back.

use std::collections::BTreeMap;
use std::io::BufReader;

use anyhow::{Context, Result, ensure};
use roost_config::DEFAULT_TENANT;
use roost_core::ids::ClusterId;
use roost_node::control::catalog::Name;

use super::Args;
use crate::backup::format::{Header, Reader};
use crate::backup::open_input;
use crate::backup::put_back::{PastObject, PutBack, Source};
use crate::remote::Remote;

pub async fn import(args: &Args) -> Result<()> {
    let tenant = args.tenant.as_deref().unwrap_or(DEFAULT_TENANT);
    let mut objects = BTreeMap::new();
    for only in &args.only {
        let (class, id) =
            only.split_once('/').context("--only takes CLASS/ID, such as seatmap/gig")?;
        let name = Name { tenant: tenant.into(), class: class.into(), id: id.into() };
        objects.insert(name, PastObject::new());
    }
    ensure!(
        objects.len() == 1 || args.options.if_version.is_none(),
        "--if-version is for one object"
    );
    let Header { began, shapes, mut apps, .. } = read(args, &mut objects)
        .with_context(|| format!("cannot import {}", args.file.display()))?;

    let (mut remote, mut prepared) =
        (Remote::connect_agreed(args.target.clone()).await?, Vec::new());
    let options = crate::backup::apps::retire_in(&mut apps, &args.options);
    for (name, object) in objects {
        let app = apps.get(&name.tenant).filter(|it| it.has_class(&name.class));
        let shapes = app.map(|it| it.shapes.clone()).or_else(|| shapes.clone());
        let source = Source { object, time: began.clone(), shapes, is_deployed: app.is_some() };
        prepared.push((PutBack::prepare(&mut remote, &name, source, &options).await?, name));
    }
    if args.options.dry_run {
        println!("This was a dry run: nothing was changed.");
        return Ok(());
    }
    for (put_back, name) in prepared {
        put_back.carry_out().await.with_context(|| format!("the import stopped at {name}"))?;
    }
    Ok(())
}

/// Reads the file once and to its end, where damage shows.
fn read(args: &Args, objects: &mut BTreeMap<Name, PastObject>) -> Result<Header> {
    let (header, mut reader) = Reader::begin(BufReader::new(open_input(&args.file)?))?;
    while let Some(record) = reader.next()? {
        if let Some(object) = objects.get_mut(&record.name) {
            let failure = format!("cannot read {}", record.name);
            object.add(record.coming_from(ClusterId::of(&header.cluster))).context(failure)?;
        }
    }
    Ok(header)
}
