//! `roost export`: every object as it was at one cut through the cluster.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_backup::Address;
use roost_client::Target;
use roost_config::Bundle;
use roost_core::ids::{ObjectKey, ShardId};
use roost_core::owner::backup::{Doubt, Export, Exported, Filter};
use roost_node::admin::backup::Record;

use super::continuous::{ErasedIds, Keys, When, mention_repeats, own_time, wait_if_recent};
use super::cut::Cut;
use super::draft::Draft;
use super::format::{Header, Partial};
use super::output::{OpenObject, Output, Sink};
use super::progress::Progress;
use super::surroundings::{self, Surroundings};
use super::{erased_names, export_past, export_set_aside, since};
use crate::doubts::Doubts;
use crate::objects::check_filter;
use crate::output::printable;
use crate::signals::StopSignals;
use crate::status::Outage;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where to write, or - for standard output. A file appears only once it is whole
    file: PathBuf,
    /// Only this tenant's objects
    #[arg(long)]
    tenant: Option<String>,
    /// Only this class's objects
    #[arg(long)]
    class: Option<String>,
    /// Write only the data, as readable JSON with a row on each line. It cannot be imported
    #[arg(long)]
    plain: bool,
    /// If some shards do not serve, or their backups end early, export the others, name those, and mark the file as partial
    #[arg(long)]
    partial: bool,
    /// Read this continuous backup, and no cluster: `s3://BUCKET/PREFIX` or a folder
    #[arg(long, value_name = "STORE", requires = "at")]
    from: Option<Address>,
    /// As of this time in it: such as 2027-01-05T09:30:00Z, 10m-ago or latest
    #[arg(long, value_name = "TIME", requires = "from")]
    at: Option<When>,
    /// Read this folder that a node has set aside, such as data/set-aside, and no cluster
    #[arg(long, value_name = "FOLDER", requires = "plain", conflicts_with_all = ["from", "partial"])]
    set_aside: Option<PathBuf>,
    #[command(flatten)]
    keys: Keys,
}

pub async fn run(
    Args { target, file, tenant, class, plain, partial, from, at, set_aside, keys }: Args,
    doubts: &Doubts,
) -> Result<()> {
    let filter = Filter { tenant, class };
    if let Some(folder) = set_aside {
        let dir = target.dir.as_deref();
        let write =
            async |sink| export_set_aside::write((&folder, dir), filter, &keys, sink, doubts).await;
        return write_to(&file, plain, write).await;
    }
    if let Some((store, when)) = from.zip(at) {
        let (mut reader, lost_stores) =
            keys.reader_and_lost_stores(&store, target.dir.as_deref()).await?;
        let now = own_time()?;
        if partial {
            reader = when.leave_out_lost_shards(reader, now, !lost_stores.is_empty()).await?;
        }
        let (reader, at, newest) = when.resolve_with_lag(reader, now).await?;
        mention_repeats(&reader, at, at).await?;
        wait_if_recent(&reader, at, own_time()?).await?;
        let extent = export_past::Extent::find(&reader, (at, newest), partial, lost_stores).await?;
        let at = extent.at;
        let write =
            async |sink| match export_past::write((&reader, extent), filter, sink, doubts).await {
                Err(error) => Err(reader.explain(at, error).await),
                written => written,
            };
        return write_to(&file, plain, write).await;
    }
    let (remote, outage) = Outage::connect(target.clone()).await?;
    if !partial && !outage.is_empty() {
        eprintln!(
            "Waiting for {outage}, which do not serve. To export the others, add `--partial`."
        );
    }
    check_filter(&remote, &filter).await?;
    let erased = match plain {
        true => ErasedIds::default(),
        false => ErasedIds::read(&remote, &keys, partial && !outage.is_empty(), doubts).await?,
    };
    doubts.settle()?;
    let write = async |sink| export(&target, partial, filter, &erased, sink, doubts).await;
    write_to(&file, plain, write).await
}

async fn write_to(
    file: &Path,
    is_plain: bool,
    write: impl AsyncFnOnce(Sink) -> Result<()>,
) -> Result<()> {
    if super::is_pipe(file) {
        return write(Sink { output: Box::new(std::io::stdout()), folder: None, is_plain }).await;
    }
    // Through any link, which would otherwise be replaced and leave its file as it was.
    let path = file.canonicalize().or_else(|_| std::path::absolute(file))?;
    let cannot_write = || format!("cannot write {}", path.display());
    ensure!(
        !path.try_exists().with_context(cannot_write)? || path.is_file(),
        "{} is not a plain file",
        path.display()
    );
    let draft = Draft::create(&path).with_context(cannot_write)?;
    let output = Box::new(draft.file().try_clone()?);
    write(Sink { output, folder: Some(draft.folder().into()), is_plain }).await?;
    draft.publish().with_context(cannot_write)
}

async fn export(
    target: &Target,
    may_be_partial: bool,
    filter: Filter,
    erased: &ErasedIds,
    sink: Sink,
    doubts: &Doubts,
) -> Result<()> {
    let (mut stop, progress) = (StopSignals::listen()?, Progress::new("Exported", None));
    let take = Cut::take(target, may_be_partial, filter.tenant.as_deref(), doubts);
    let cut = tokio::select! {
        cut = take => cut.context("cannot cut the cluster")?,
        () = stop.arrive() => bail!(INTERRUPTED),
    };
    let written = tokio::select! {
        written = write(&cut, filter, erased, progress, sink, doubts) => written,
        () = cut.keep() => unreachable!("it is kept until it has been read"),
        () = stop.arrive() => Err(anyhow::anyhow!(INTERRUPTED)),
    };
    cut.release().await;
    written
}

const INTERRUPTED: &str = "interrupted; there is no export";

async fn write(
    cut: &Cut,
    filter: Filter,
    erased: &ErasedIds,
    progress: Progress,
    sink: Sink,
    doubts: &Doubts,
) -> Result<()> {
    let missing = &cut.shards.missing;
    let only_tenant = filter.tenant.clone();
    let remote = &cut.shards.remote;
    let download = async |bundle: &Bundle| crate::apps::download(remote, bundle).await;
    let apps = super::apps::gather(&remote.config, &filter, !missing.is_empty(), download).await?;
    let mut own = Vec::new();
    for filter in surroundings::own_objects() {
        own.extend(Reading::begin(cut, erased, filter).await?.all_in_memory().await?);
    }
    let folders = Some(surroundings::ask_folders(remote).await);
    let mut surroundings =
        Surroundings::of_cut(&remote.config, &filter, (own, &missing.shards), folders);
    surroundings.doubt_imports(&remote.config, cut.changes_before, doubts);
    if missing.is_empty() {
        let is_erased = |object: &ObjectKey| erased.erased_through(object).is_some();
        let read = async |class| {
            let reading = Reading::begin(cut, erased, class).await?;
            Ok(reading.gather(|it| erased_names::id_of(&it)).await?.into_iter().collect())
        };
        surroundings.hide_erased(&remote.config, is_erased, read).await?;
    }
    let reading = Reading::begin(cut, erased, filter.clone()).await?;
    let moved_there = reading.export.borrow().copied_to_missing().map(Into::into).collect();
    let partial = Partial { missing: missing.clone(), only_tenant, moved_there };
    let floor = reading.export.borrow().version_floor();
    let header = Header::of_cut(&cut.shards.remote.config, cut.epoch, cut.time, floor, &filter);
    let mut header = if missing.is_empty() { header } else { header.marked(partial) };
    (header.apps, header.surroundings) = (apps, surroundings);
    // The cluster's clocks may all be ahead.
    header.tenants.values_mut().for_each(|it| *it = since::before(cut.asked_at).min(*it));
    let began = header.began.clone();
    let (output, written) = Output::begin(sink, header, progress);
    let read = async {
        while reading.export.borrow_mut().next_round() {
            reading.round(Some(&output)).await?;
        }
        let to_check = reading.remainder(&output).await?;
        // Only now, so that an object that is partly imported fails the export by name.
        doubts.settle()?;
        output.end().await;
        Ok(to_check)
    };
    let (to_check, (objects, progress)) = tokio::select! {
        ended = async { tokio::try_join!(read, written) } => ended?,
        stall = output.stall() => return Err(stall),
    };
    progress.finish(&format!("Exported {objects} objects as of {began}"));
    print_what_is_missing(missing, &to_check);
    Ok(())
}

pub(super) fn print_what_is_missing(missing: &Outage, doubts: &BTreeSet<Doubt>) {
    if !missing.is_empty() {
        eprintln!("The export is PARTIAL: it lacks the objects of {missing}.");
    }
    doubts.iter().for_each(|doubt| eprintln!("Check: {}.", printable(&doubt.to_string())));
}

/// The ids of the bookmarks, which only a cut lists.
pub(super) async fn bookmark_ids(target: &Target, doubts: &Doubts) -> Result<BTreeSet<String>> {
    let ([bookmarks, _], erased) = (surroundings::own_objects(), ErasedIds::default());
    let cut = Cut::take(target, false, bookmarks.tenant.as_deref(), doubts).await?;
    let pages = async { Reading::begin(&cut, &erased, bookmarks).await?.all_in_memory().await };
    let pages = pages.await;
    cut.release().await;
    Ok(pages?.iter().map(|it| it.object.id().into()).collect())
}

struct Reading<'a> {
    cut: &'a Cut,
    erased: &'a ErasedIds,
    shards: Vec<ShardId>,
    export: RefCell<Export>,
}

impl<'a> Reading<'a> {
    /// Reads all that lies between the objects.
    async fn begin(cut: &'a Cut, erased: &'a ErasedIds, filter: Filter) -> Result<Self> {
        let export =
            Export::new(cut.shards.ids(), filter).without(cut.shards.missing.shards.clone());
        let this = Self { cut, erased, shards: cut.shards.ids(), export: export.into() };
        this.round(None).await?;
        this.export.borrow_mut().next_round();
        this.round(None).await?;
        Ok(this)
    }

    async fn all_in_memory(self) -> Result<Vec<Exported>> {
        self.gather(Some).await
    }

    async fn gather<T>(self, keep: fn(Exported) -> Option<T>) -> Result<Vec<T>> {
        self.export.borrow_mut().next_round();
        let read = async |&shard: &ShardId| {
            let mut all = Vec::new();
            while let Some(pages) = self.next_pages(shard).await? {
                all.extend(pages.into_iter().filter_map(keep));
            }
            anyhow::Ok(all)
        };
        stream::iter(&self.shards)
            .map(read)
            .buffer_unordered(super::BATCHES_AT_ONCE)
            .try_concat()
            .await
    }

    /// `None` once the shard's part of the round is over.
    async fn next_pages(&self, shard: ShardId) -> Result<Option<Vec<Exported>>> {
        let Some(query) = self.export.borrow().query(shard) else { return Ok(None) };
        let answer = self.cut.shards.read(shard, self.cut.epoch, query).await;
        let answer = answer.context("no member that keeps the cut is left; export again")?;
        Ok(Some(self.export.borrow_mut().on_answer(shard, answer)?))
    }

    async fn round(&self, output: Option<&Output>) -> Result<()> {
        let reads = stream::iter(&self.shards).map(|&shard| self.shard(shard, output));
        reads.buffer_unordered(super::BATCHES_AT_ONCE).try_collect().await
    }

    /// Asks for more only once the output has taken the last answer.
    async fn shard(&self, shard: ShardId, output: Option<&Output>) -> Result<()> {
        let (mut object, mut has_begun) = (OpenObject::default(), false);
        while let Some(pages) = self.next_pages(shard).await? {
            for record in self.records(pages, &mut has_begun) {
                object.pass(record, output.expect("only the last round reads objects")).await?;
            }
        }
        Ok(())
    }

    async fn remainder(&self, output: &Output) -> Result<BTreeSet<Doubt>> {
        let (pages, doubts) = self.export.borrow_mut().remainder()?;
        let mut object = OpenObject::default();
        for record in self.records(pages, &mut false) {
            object.pass(record, output).await?;
        }
        Ok(doubts)
    }

    fn records(&self, pages: Vec<Exported>, has_begun: &mut bool) -> impl Iterator<Item = Record> {
        let pages = pages.into_iter().filter_map(|page| self.erased.clean(page, has_begun));
        pages.filter_map(|it| Record::of(it, &self.cut.shards.remote.config.map))
    }
}
