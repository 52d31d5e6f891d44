//! Restores a whole export into a fresh cluster. It can be run again until it succeeds, and succeeds
//! only if every object of the file is in. Its tenants are then shut until `roost resume`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_config::{ClusterConfig, ImportOutcome, ImportedFile};
use roost_core::ids::{ClusterId, Version};
use roost_core::owner::backup::{
    FileId, Order, WorkFilter, floor_for_restore, is_from_the_future, wait_for_restore,
};
use roost_core::time::Timestamp;
use roost_node::admin::backup::Record;

use super::filling::Filling;
use super::forecast::Forecast;
use super::sending::{PLACE_ANYWHERE, Sending, Tally};
use super::{Args, fresh, losses, shutting};
use crate::backup::apps::{self, ExportedApps};
use crate::backup::contents::Contents;
use crate::backup::format::{Header, Reader};
use crate::backup::put_back::{Options, Timers, require_fit_with_backup};
use crate::backup::shards::Shards;
use crate::backup::{is_pipe, open_input, shapes};
use crate::doubts::Doubts;
use crate::output::{cannot_use_temp_dir, date, printable};
use crate::remote::Remote;

const NOTHING_IMPORTED: &str = "nothing was imported";

pub async fn import(args: &Args, doubts: &Doubts) -> Result<()> {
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
    let cut = filling.as_ref().map_or(header.cut_id(), |it| it.joint_id(header.cut_id()));
    let mut remote = Remote::connect_agreed(args.target.clone()).await?;
    let file = identify(&remote.config, cut, &header, &contents, args.all_classes);
    // Such an app is needed only to read the objects that its tenant has left behind.
    header
        .apps
        .retain(|tenant, app| !app.is_of_removed_tenant || contents.tenants.contains(tenant));
    let options = &apps::retire_in(&mut header.apps, options);
    let time = header.time()?;
    let tenants = shutting::tenants_of(&remote, &header, &file);
    if remote.config.has_imported_all_of(file.id) {
        finish_imported(&mut remote, header.apps, time, options).await?;
        return shutting::end(&mut remote, &tenants, args.rehearsal && !options.dry_run).await;
    }
    require_tenants(&remote.config, contents.tenants.iter().chain(header.apps.keys()))
        .and_then(|()| apps::check_compiled_in(&remote, &header.apps, &contents.tenant_classes))
        .and_then(|()| check_timers(&header, &contents, &file, args))
        .and_then(|()| check_backup(&remote.config, &contents, args))
        .context(NOTHING_IMPORTED)?;
    let clearance =
        fresh::require(&remote, &file, args.abandon_unfinished).await.context(NOTHING_IMPORTED)?;
    let restored = shutting::choose(&remote, &tenants, &file, args.rehearsal).await;
    let restored = restored.context(NOTHING_IMPORTED)?;
    losses::settle_doubts(&header, doubts).context(NOTHING_IMPORTED)?;
    let accepts_loss = args.accept_loss || remote.config.is_importing(file.id);
    losses::require_accepted(&header, filling.as_ref(), accepts_loss).context(NOTHING_IMPORTED)?;
    let mut shards = Shards::find(remote).await?;
    let exported = time_of_export(&shards, &header, args).await.context(NOTHING_IMPORTED)?;
    // The cluster's record of shapes only grows, so this covers an earlier export's data too.
    let remote = &mut shards.remote;
    shapes::admit(remote, header.shapes.clone(), options).await.context(NOTHING_IMPORTED)?;
    apps::restore(remote, &header.apps, time, options).await.context(NOTHING_IMPORTED)?;
    let floor = version_floor(&shards, &header, exported).await.context(NOTHING_IMPORTED)?;
    if !options.dry_run {
        let since = filling.as_ref().map_or(Ok(time), Filling::time)?.min(exported);
        let shutting = shutting::shut(&mut shards.remote, &restored, &file, since);
        shutting.await.context(NOTHING_IMPORTED)?;
        shards.order(Order::RaiseFloor(floor)).await.context(NOTHING_IMPORTED)?;
        fresh::begin(&mut shards.remote, &file, clearance).await.context(NOTHING_IMPORTED)?;
    }

    let mut filter = WorkFilter::new(options.timers == Some(Timers::Then));
    let prepare = |record: Result<Record>| {
        let mut record = record?.coming_from(ClusterId::of(&header.cluster));
        if file.only_class.is_some() {
            record.drop_work(&mut filter);
            return Ok(vec![record]);
        }
        Ok(record.with_asks(&contents.open_asks))
    };
    let earlier = filling.as_ref().map(Filling::records).transpose()?;
    let records = Reader::records_of(&input)?.chain(earlier.into_iter().flatten()).map(prepare);
    let records = records.flat_map(|pages: Result<Vec<Record>>| match pages {
        Ok(pages) => pages.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    });
    let sending = Sending::new(&shards.remote, file.id, contents.objects, args.place_anywhere);
    if options.dry_run {
        let forecast = Forecast::new(&shards, args.place_anywhere);
        let takes_all = forecast.run(&sending, &contents, records).await?;
        ensure!(takes_all, "the objects above would be left out; remove the causes first");
        println!("Would import {} objects as of {}.", contents.objects, header.began);
        return Ok(());
    }
    let Tally { left_out, waiting } = sending.run(&contents, records).await.context(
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
    let ending = fresh::end(&mut shards.remote, &file, ImportOutcome::AllIn);
    ending.await.context("cannot record that the import has ended; run it again")?;
    shutting::end(&mut shards.remote, &tenants, args.rehearsal).await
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

/// The file as the cluster's ledger knows it, or will.
fn identify(
    config: &ClusterConfig,
    cut: FileId,
    header: &Header,
    contents: &Contents,
    has_all_classes: bool,
) -> ImportedFile {
    let suspected = header.suspected_only_class(contents, &config.shapes);
    let file = |id, suspected: Option<&String>| ImportedFile {
        id,
        began: header.began.clone(),
        only_class: header.only_class.as_ref().or(suspected).cloned(),
        tenants: contents.tenants.clone(),
    };
    // Up to release 0.3.0 a file was known by its cut alone, and so are the receipts of its objects.
    // A file of format 1 still is, since the keys of its effects come from that id.
    let goes_by_cut = header.cut.is_none()
        || [suspected, None].into_iter().any(|it| config.has_begun_import(&file(cut, it)));
    let id = if goes_by_cut { cut } else { contents.id_within(cut, header.only_class.is_some()) };
    file(id, suspected.filter(|_| !has_all_classes))
}

/// Files with the same objects, or with none, may have different apps. And release 0.3.0 passed over
/// the app of a tenant that the cluster lacked.
async fn finish_imported(
    remote: &mut Remote,
    mut apps: ExportedApps,
    cut: Timestamp,
    options: &Options,
) -> Result<()> {
    apps.retain(|tenant, app| !app.is_in(&remote.config, tenant));
    if apps.is_empty() {
        eprintln!(
            "All of this file has been imported here before, so nothing has changed. To put one \
             object's data back, add `--only CLASS/ID`."
        );
        return Ok(());
    }
    eprintln!("This file's objects have been imported here before, but not all of its apps.");
    require_tenants(&remote.config, apps.keys())?;
    apps::restore(remote, &apps, cut, options).await
}

/// An export has no tenant's quotas or keys, so an import adds no tenant.
fn require_tenants<'a>(
    config: &ClusterConfig,
    tenants: impl Iterator<Item = &'a String>,
) -> Result<()> {
    let missing = BTreeSet::from_iter(tenants.filter(|it| config.require_tenant(it).is_err()));
    let names = Vec::from_iter(missing.into_iter().map(|it| printable(it)));
    ensure!(
        names.is_empty(),
        "the file has objects or apps of tenants that this cluster lacks: {}. Add each with `roost \
         tenant set NAME` first",
        names.join(", ")
    );
    Ok(())
}

fn check_backup(config: &ClusterConfig, contents: &Contents, args: &Args) -> Result<()> {
    for record in contents.first_confined().filter(|_| !args.place_anywhere) {
        require_fit_with_backup(config, record).map_err(|why| anyhow!("{why}{PLACE_ANYWHERE}"))?;
    }
    Ok(())
}

/// A file of one class is not all of a cut. Its work is left out, which the operator must have shown
/// to know.
fn check_timers(
    header: &Header,
    contents: &Contents,
    file: &ImportedFile,
    args: &Args,
) -> Result<()> {
    let Some(class) = &file.only_class else {
        ensure!(
            args.options.timers != Some(Timers::Now) || args.fill_from.is_some(),
            "a whole export is restored with its timers, so leave `--timers now` out"
        );
        return Ok(());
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
    Ok(())
}

/// A floor that rested on a wrong clock could be above that of a later restore.
async fn time_of_export(shards: &Shards, header: &Header, args: &Args) -> Result<Timestamp> {
    let asked_at = crate::accept_time::own_clock();
    let ((_, now), exported) = (shards.report().await?, header.time()?);
    crate::accept_time::require_true_time(asked_at, now)?;
    if !is_from_the_future(exported, now) {
        return Ok(exported);
    }
    ensure!(
        args.clocks_are_right,
        "the file is of {}, and this cluster's time is only {}. Put its clocks right, or add \
         `--clocks-are-right` if the old cluster's were ahead",
        date(exported),
        date(now)
    );
    Ok(now)
}

async fn version_floor(shards: &Shards, header: &Header, exported: Timestamp) -> Result<Version> {
    let (statuses, now) = shards.report().await?;
    let known = statuses.iter().map(|it| it.version_floor).fold(header.version_floor, Version::max);
    let wait = wait_for_restore(known, exported, now);
    tokio::time::sleep(wait).await;
    let floor = floor_for_restore(known, exported, now + wait);
    floor.context("versions would pass 2^53; check the clocks and the file's header")
}
