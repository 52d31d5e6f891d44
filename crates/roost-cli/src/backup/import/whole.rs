//! Restores a whole export into a fresh cluster. It can be run again until it succeeds, and succeeds
//! only if every object of the file is in.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use roost_core::ids::{ClusterId, Version};
use roost_core::owner::backup::{Order, floor_for_restore, wait_for_restore};
use roost_node::admin::backup::Record;
use roost_node::config::{ImportOutcome, ImportedFile};

use super::filling::Filling;
use super::sending::{Sending, Tally};
use super::{Args, fresh};
use crate::backup::apps;
use crate::backup::format::{Contents, Header, Reader};
use crate::backup::put_back::Timers;
use crate::backup::shards::Shards;
use crate::backup::{is_pipe, open_input, shapes};
use crate::output::cannot_use_temp_dir;

const NOTHING_IMPORTED: &str = "nothing was imported";

const NOT_ONE_CUT: &str = "This file is from an earlier release and is not one cut: its objects \
    are from different moments. A message between two of them may be lost or delivered twice, and \
    an effect may run again under a new key. Check the work that was under way when it was taken.";

pub async fn import(args: &Args) -> Result<()> {
    let options = &args.options;
    ensure!(
        !options.replace && options.if_version.is_none(),
        "--replace and --if-version are for one object: name it with --only CLASS/ID"
    );
    let (mut header, input, mut contents) = open_checked(&args.file)
        .with_context(|| format!("cannot import {}", args.file.display()))?;
    let open_filling = |path: &Path| {
        Filling::open(path, options.timers, (&header, &input), &mut contents)
            .with_context(|| format!("cannot fill from {}", path.display()))
    };
    let filling = args.fill_from.as_deref().map(open_filling).transpose()?;
    let id = filling.as_ref().map_or(header.file_id(), |it| it.joint_id(header.file_id()));
    let mut remote = super::connect(&args.target).await?;
    if remote.config.has_imported_all_of(id) {
        eprintln!(
            "All of this file has been imported here before, so nothing has changed. To put one \
             object's data back, add `--only CLASS/ID`."
        );
        return Ok(());
    }
    apps::check_compiled_in(&remote, &header.apps, &contents.tenant_classes)
        .context(NOTHING_IMPORTED)?;
    let file = ImportedFile {
        id,
        began: header.began.clone(),
        only_class: only_class(&header, &contents, &remote.config.shapes, args)
            .context(NOTHING_IMPORTED)?,
        tenants: contents.tenants,
    };
    let clearance =
        fresh::require(&remote, &file, args.abandon_unfinished).await.context(NOTHING_IMPORTED)?;
    if header.cut.is_none() {
        eprintln!("{NOT_ONE_CUT}");
    }
    if let Some(partial) = header.partial.as_ref().filter(|_| filling.is_none()) {
        eprintln!(
            "This file is PARTIAL: it lacks the objects of {}. Their ids will be empty, and messages \
             to them will create them anew. `--fill-from` takes their data from an earlier export.",
            partial.missing
        );
    }
    let options = &apps::retire_in(&mut header.apps, options);
    // The cluster's record of shapes only grows, so this covers an earlier export's data too.
    shapes::admit(&mut remote, header.shapes.clone(), options).await.context(NOTHING_IMPORTED)?;
    apps::restore(&mut remote, &header.apps, options).await.context(NOTHING_IMPORTED)?;
    if options.dry_run {
        println!("Would import {} objects as of {}.", contents.objects, header.began);
        return Ok(());
    }
    let mut shards = Shards::find(remote).await?;
    raise_version_floor(&shards, &header).await.context(NOTHING_IMPORTED)?;
    let remote = &mut shards.remote;
    fresh::begin(remote, &file, clearance).await.context(NOTHING_IMPORTED)?;

    let prepare = |record: Result<Record>| {
        let mut record = record?.coming_from(ClusterId::of(&header.cluster));
        if file.only_class.is_some() {
            record.drop_work(options.timers == Some(Timers::Then));
        }
        Ok(record)
    };
    let earlier = filling.as_ref().map(Filling::records).transpose()?;
    let records = Reader::records_of(&input)?.chain(earlier.into_iter().flatten()).map(prepare);
    let sending = Sending::new(remote, file.id, contents.objects, args.place_anywhere);
    let Tally { left_out, waiting } = sending.run(records).await.context(
        "the import stopped part of the way; run it again with the very same export, since another \
         one needs a fresh cluster",
    )?;
    let advice = format!("{left_out} objects were left out; remove the causes above and run again");
    ensure!(
        waiting == 0,
        "{advice}. Work starts only with all of its cut, so until then {waiting} objects that have \
         timers, messages or effects are unavailable"
    );
    ensure!(left_out == 0, advice);
    let ending = fresh::end(remote, &file, ImportOutcome::AllIn);
    ending.await.context("cannot record that the import has ended; run it again")
}

/// A pipe is kept in a temporary file, since an object that is damaged shows only at the end, and no
/// later run would mend it.
pub fn open_checked(path: &Path) -> Result<(Header, File, Contents)> {
    let file = if !is_pipe(path) && path.is_file() {
        File::open(path)?
    } else {
        let (mut pipe, mut file) =
            (open_input(path)?, tempfile::tempfile().with_context(cannot_use_temp_dir)?);
        std::io::copy(&mut pipe, &mut file).with_context(cannot_use_temp_dir)?;
        file.rewind()?;
        file
    };
    let (header, reader) = Reader::begin(BufReader::new(&file))?;
    let contents = reader.verify()?;
    Ok((header, file, contents))
}

/// The file's class, if it has only one and so is not all of a cut. Its work is then left out, which
/// the operator must have shown to know.
fn only_class(
    header: &Header,
    contents: &Contents,
    ours: &roost_sdk::shape::ShapeRecord,
    args: &Args,
) -> Result<Option<String>> {
    let suspected = header.suspected_only_class(contents, ours).filter(|_| !args.all_classes);
    let Some(class) = header.only_class.as_ref().or(suspected) else {
        ensure!(
            args.options.timers != Some(Timers::Now) || args.fill_from.is_some(),
            "a whole export is restored with its timers, so leave `--timers now` out"
        );
        return Ok(None);
    };
    if contents.has_work && args.options.timers.is_none() {
        let rule = "the messages and effects in it cannot be restored. To import its data without \
                    them, add `--timers then` for the file's timers, or `--timers now` for none";
        match header.only_class {
            Some(_) => bail!("the file has only the class `{class}`, so {rule}"),
            None => bail!(
                "the file has only the class `{class}`, and its release did not record why. If it \
                 was exported without `--class`, add `--all-classes`. Otherwise {rule}"
            ),
        }
    }
    Ok(Some(class.clone()))
}

async fn raise_version_floor(shards: &Shards, header: &Header) -> Result<()> {
    let (statuses, now) = shards.report().await?;
    let known = statuses.iter().map(|it| it.version_floor).fold(header.version_floor, Version::max);
    let wait = wait_for_restore(known, header.time()?, now);
    tokio::time::sleep(wait).await;
    let floor = floor_for_restore(known, header.time()?, now + wait);
    let floor =
        floor.context("versions would pass 2^53; check the clocks and the file's header")?;
    shards.order(Order::RaiseFloor(floor)).await.map(drop)
}
