//! Restores a whole export into a fresh cluster. It can be run again until it succeeds, and succeeds
//! only if every object of the file is in.
//!
//! It first makes every check, and a dry run ends there. It then shuts the tenants, and records that it
//! has begun. Only then does it bring anything, and it records its end last. So wherever it is killed,
//! each tenant either is untouched, or is shut and known to be unfinished.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_config::{ClusterConfig, ImportOutcome, ImportedFile};
use roost_core::ids::Version;
use roost_core::owner::backup::{Order, floor_for_restore, is_from_the_future, wait_for_restore};
use roost_core::time::Timestamp;
use roost_node::control::catalog::Name;

use super::forecast::Forecast;
use super::fresh::{self, Clearance};
use super::sending::{PLACE_ANYWHERE, Sending, Tally};
use super::shutting::{self, Tenants};
use super::source::{Job, Source};
use super::{Args, earlier, losses};
use crate::backup::contents::Contents;
use crate::backup::format::Header;
use crate::backup::occupancy::Occupancy;
use crate::backup::own_state::OwnState;
use crate::backup::put_back::{Options, Timers, require_fit_with_backup};
use crate::backup::shards::Shards;
use crate::backup::{apps, export, places, shapes, since};
use crate::doubts::Doubts;
use crate::output::{date, printable};
use crate::remote::Remote;

const NOTHING_IMPORTED: &str = "nothing was imported";
const STOPPED: &str = "the import stopped part of the way; run it again with the very same export, \
                       since another one needs a fresh cluster";

pub async fn import(args: &Args, doubts: &Doubts) -> Result<()> {
    ensure!(
        !args.options.replace && args.options.if_version.is_none(),
        "--replace and --if-version are for one object: name it with --only CLASS/ID"
    );
    let mut source = Source::open(args)?;
    let options = &apps::retire_in(&mut source.header.apps, &args.options);
    let remote = Remote::connect_agreed(args.target.clone()).await?;
    let file = source.identify(&remote.config, args.all_classes);
    let all_tenants = shutting::tenants_of(&remote.config, &source.header, &file);
    let job = source.narrow(&remote.config, file)?;
    let own = OwnState::of(&remote).await.context(NOTHING_IMPORTED)?;
    let shards = Shards::find(remote).await?;
    let mut run = Run { args, options, doubts, source, job, own, shards };
    match run.check().await.context(NOTHING_IMPORTED)? {
        None => eprintln!(
            "All of this file has been imported here before, so nothing has changed. To put one \
             object's data back, add `--only CLASS/ID`."
        ),
        Some(plan) if options.dry_run => return run.forecast(&plan).await,
        Some(plan) => run.carry_out(plan).await?,
    }
    shutting::end(&mut run.shards.remote, &all_tenants, args.rehearsal && !options.dry_run).await
}

struct Run<'a> {
    args: &'a Args,
    options: &'a Options,
    doubts: &'a Doubts,
    source: Source,
    job: Job,
    own: OwnState,
    shards: Shards,
}

/// What the checks have found.
struct Plan {
    shut: Tenants,
    /// As the ledger is to have it.
    recorded: ImportedFile,
    clearance: Clearance,
    occupancy: Occupancy,
    in_the_way: BTreeSet<Name>,
    now: Timestamp,
    floor: Version,
}

impl Run<'_> {
    /// Changes nothing. `None` if nothing is left to do.
    async fn check(&mut self) -> Result<Option<Plan>> {
        let Self { args, options, doubts, ref source, ref job, ref own, ref mut shards } = *self;
        let (Source { header, contents, filling, .. }, file) = (source, &job.file);
        let (remote, config) = (&shards.remote, &shards.remote.config);
        require_tenants(config, contents.tenants.iter().chain(header.apps.keys()))?;
        apps::check_compiled_in(remote, &header.apps, &contents.tenant_classes)?;
        check_timers(header, contents, file, args)?;
        check_backup(config, contents, args)?;

        let mut unknown = job.tenants.clone();
        unknown.retain(|it| {
            !job.is_under_way
                || !shutting::is_bound(config, file, it)
                || !config.is_filling(it, file.id)
        });
        let occupancy = Occupancy::of(remote, own, &unknown).await?;
        let shut =
            shutting::choose(config, (&job.tenants, &occupancy), file, args.rehearsal, doubts)?;
        if job.has_objects_in && shut.is_empty() && header.apps.is_empty() {
            return Ok(None);
        }
        let recorded = ImportedFile { tenants: &file.tenants | &shut, ..file.clone() };
        let clearance = fresh::require_alone(config, &recorded, args.abandon_unfinished)?;
        let mut in_the_way = BTreeSet::new();
        if !job.is_under_way {
            in_the_way = fresh::require(&occupancy, file, &shut, doubts)?;
        }
        earlier::require_not_given_up(config, file)?;
        earlier::require_displaced_gone(config, &recorded, &occupancy)?;
        if !job.is_under_way || shut.iter().any(|it| !config.is_filling(it, file.id)) {
            shutting::check_nodes(remote, &shut, doubts).await?;
        }
        losses::settle_doubts(header, contents, doubts)?;
        let accepts_loss = args.accept_loss || job.is_under_way || job.has_objects_in;
        losses::require_accepted(header, filling.as_ref(), accepts_loss)?;

        let (exported, now) = time_of_export(shards, header, args).await?;
        // The cluster's record of shapes only grows, so this covers an earlier export's data too.
        let dry = Options { dry_run: true, ..options.clone() };
        shapes::admit(&mut shards.remote, header.shapes.clone(), &dry).await?;
        apps::check(&shards.remote, &header.apps, header.time()?, options).await?;
        let floor = version_floor(shards, header, exported).await?;
        Ok(Some(Plan { shut, recorded, clearance, occupancy, in_the_way, now, floor }))
    }

    async fn forecast(&self, plan: &Plan) -> Result<()> {
        let Source { header, contents, .. } = &self.source;
        let forecast = Forecast::new(&self.shards, self.args.place_anywhere, &plan.in_the_way);
        let records = self.source.records(&self.job.file)?;
        let takes_all = forecast.run(&self.sending(), contents, records).await?;
        ensure!(takes_all, "the objects above would be left out; remove the causes first");
        println!("Would import {} objects as of {}.", contents.objects, header.began);
        Ok(())
    }

    async fn carry_out(&mut self, plan: Plan) -> Result<()> {
        let Plan { shut, recorded, clearance, occupancy, now, floor, .. } = plan;
        let begun = async {
            self.shut(&shut, now).await?;
            if !self.job.is_under_way {
                let ids = export::bookmark_ids(&self.args.target, self.doubts).await?;
                places::forget(&self.own, &ids, &recorded, &occupancy).await?;
            }
            fresh::begin(&mut self.shards.remote, &recorded, &shut, clearance).await?;
            self.bring_apps(&shut, floor).await
        };
        begun.await.context("nothing was imported, but its tenants may be shut until it is")?;
        let Tally { left_out, waiting } = self.bring_objects(&shut).await.context(STOPPED)?;
        let advice =
            format!("{left_out} objects were left out; remove the causes above and run again");
        ensure!(
            waiting == 0,
            "{advice}. Work starts only with all of its cut, so until then {waiting} objects that have \
             timers, messages or effects are unavailable"
        );
        ensure!(left_out == 0, advice);
        let ending = fresh::end(&mut self.shards.remote, &recorded, ImportOutcome::AllIn);
        ending.await.context("cannot record that the import has ended; run it again")
    }

    /// Shuts the tenants, and leaves nothing in the file's way.
    async fn shut(&mut self, tenants: &Tenants, now: Timestamp) -> Result<()> {
        let (remote, file) = (&mut self.shards.remote, &self.job.file);
        if self.job.is_under_way && tenants.iter().all(|it| remote.config.is_filling(it, file.id)) {
            return Ok(());
        }
        let (cut, stated) = (self.source.earliest_time()?, &self.source.header.tenants);
        let since_of = |tenant: &str| since::of_import(cut, stated.get(tenant).copied(), now);
        shutting::shut(remote, tenants, since_of).await?;
        if self.job.is_under_way {
            return Ok(());
        }
        // A client or a schedule may have made an object since the checks.
        let occupancy = Occupancy::of(remote, &self.own, tenants).await?;
        let in_the_way = fresh::require(&occupancy, file, tenants, self.doubts)?;
        self.doubts.settle()?;
        for name in &in_the_way {
            self.own.clear(name).await?;
        }
        Ok(())
    }

    /// With all else that must be there before the first object.
    async fn bring_apps(&mut self, shut: &Tenants, floor: Version) -> Result<()> {
        let (header, remote) = (&self.source.header, &mut self.shards.remote);
        header.surroundings.bring_blocks(remote, shut, self.doubts).await?;
        shapes::admit(remote, header.shapes.clone(), self.options).await?;
        apps::restore(remote, &header.apps, header.time()?, self.options).await?;
        self.shards.order(Order::RaiseFloor(floor)).await.map(drop)
    }

    async fn bring_objects(&mut self, shut: &Tenants) -> Result<Tally> {
        let (Source { header, contents, .. }, file) = (&self.source, &self.job.file);
        let tally = self.sending().run(contents, self.source.records(file)?).await?;
        let mut joined = shut.clone();
        joined.retain(|it| earlier::has_a_file_in(&self.shards.remote.config, it));
        let filled = &file.tenants | &(shut - &joined);
        let cluster = (&mut self.shards.remote, &self.own);
        header.surroundings.bring_rest(cluster, &filled, (shut, &joined)).await?;
        Ok(tally)
    }

    fn sending(&self) -> Sending<'_> {
        let (file, objects) = (self.job.file.id, self.source.contents.objects);
        Sending::new(&self.shards.remote, file, objects, self.args.place_anywhere)
    }
}

/// An import lets nobody in, so it adds no tenant.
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

/// With the cluster's time. A floor that rested on a wrong clock could be above that of a later restore.
async fn time_of_export(
    shards: &Shards,
    header: &Header,
    args: &Args,
) -> Result<(Timestamp, Timestamp)> {
    let asked_at = crate::accept_time::own_clock();
    let ((_, now), exported) = (shards.report().await?, header.time()?);
    crate::accept_time::require_true_time(asked_at, now)?;
    if !is_from_the_future(exported, now) {
        return Ok((exported, now));
    }
    ensure!(
        args.clocks_are_right,
        "the file is of {}, and this cluster's time is only {}. Put its clocks right, or add \
         `--clocks-are-right` if the old cluster's were ahead",
        date(exported),
        date(now)
    );
    Ok((now, now))
}

async fn version_floor(shards: &Shards, header: &Header, exported: Timestamp) -> Result<Version> {
    let (statuses, now) = shards.report().await?;
    let known = statuses.iter().map(|it| it.version_floor).fold(header.version_floor, Version::max);
    let wait = wait_for_restore(known, exported, now);
    tokio::time::sleep(wait).await;
    let floor = floor_for_restore(known, exported, now + wait);
    floor.context("versions would pass 2^53; check the clocks and the file's header")
}
