//! `roost import`: puts objects back. It overwrites none, and imports a file into each id at most
//! once, so it can always be run again. It succeeds only if every object of the file is in, and
//! only then starts their work.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::env::temp_dir;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Method, Target};
use roost_core::cluster::Slot;
use roost_core::ids::{ClusterId, NodeId, ObjectKey, Version};
use roost_core::owner::backup::{
    FileId, Filter, Order, PageNumber, floor_for_restore, wait_for_restore,
};
use roost_node::admin::backup::{Imported, Record};
use roost_node::admin::catalog::{Name, Summary};
use roost_node::config::{ConfigChange, ImportOutcome, ImportedFile};
use roost_sdk::shape::ShapeRecord;

use super::claims::EarlierClaims;
use super::endings::{Ending, Endings};
use super::format::{Contents, Header, Reader};
use super::progress::Progress;
use super::shards::Shards;
use super::unfinished;
use crate::objects::Catalog;
use crate::operator::random_bytes;
use crate::remote::{Gateways, Remote};

const BATCH_BYTES: usize = 256 << 10;
/// Bounds the batches that are still filling, however many nodes there are.
const WAITING_BYTES: usize = 32 << 20;
const WITHDRAWALS_AT_ONCE: usize = 256;
const PATIENCE: Duration = Duration::from_secs(60);

const NOT_ONE_CUT: &str = "This file is from an earlier release and is not one cut: its objects \
    are from different moments. A message between two of them may be lost or delivered twice, and \
    an effect may run again under a new key. Check the work that was under way when it was taken.";

const UNFINISHED: &str = "nothing was imported: the file is from a cluster that had finished its \
    upgrade, and this one has not. Run `roost finish-upgrade` here first";

const HELD_BACK: &str = "that have timers, messages or effects, which could do harm without the \
    rest of the cut. To restore any of those as it is, add `--start TENANT[/CLASS[/ID]]`";

const STAYS_CLAIMED: &str = "which stays unavailable until it is restored or deleted: an earlier \
    run may have started work that has messages for it";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// From `roost export`, or - for standard input, which is first copied to $TMPDIR. It is
    /// checked whole before any of it is used
    file: PathBuf,
    /// A part of the app that the file has, and that has been retired since, named as for
    /// `roost retire`. May be repeated
    #[arg(long, value_name = "NAME")]
    retire: Vec<String>,
    /// Restore these objects with their timers, messages and effects even if others are left out:
    /// TENANT, TENANT/CLASS or TENANT/CLASS/ID. May be repeated
    #[arg(long, value_name = "NAME")]
    start: Vec<String>,
    /// Go on though an import of another export was stopped, or left objects out. Its objects stay
    #[arg(long)]
    abandon_unfinished: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let checked = open_checked(&args.file);
    let (header, reader, contents) =
        checked.with_context(|| format!("cannot import {}", args.file.display()))?;
    let remote = Remote::connect_agreed(args.target.clone()).await?;
    import(remote, (header, reader), contents, &args).await
}

/// A pipe is kept in a temporary file, since an object
/// that is damaged shows only at the end, and no later run would mend it.
fn open_checked(path: &Path) -> Result<(Header, Reader<impl BufRead + use<>>, Contents)> {
    let keep = |mut pipe: Box<dyn Read>| {
        let mut file = tempfile::tempfile()?;
        std::io::copy(&mut pipe, &mut file)?;
        file.rewind().map(|()| file)
    };
    let cannot_keep = || format!("cannot copy it to {}; set TMPDIR", temp_dir().display());
    let mut file = match super::is_pipe(path) {
        true => keep(Box::new(std::io::stdin())).with_context(cannot_keep)?,
        false if path.is_file() => File::open(path)?,
        false => keep(Box::new(File::open(path)?)).with_context(cannot_keep)?,
    };
    let contents = Reader::begin(BufReader::new(&file))?.1.verify()?;
    file.rewind()?;
    let (header, reader) = Reader::begin(BufReader::new(file))?;
    Ok((header, reader, contents))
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

/// A retired member may be erased, and objects that are here already may hold one that no shape shows.
async fn spare_hidden_members(
    remote: &Remote,
    shapes: &mut ShapeRecord,
    retired: &[String],
) -> Result<()> {
    let mut members = remote.config.shapes_in_use().hidden_members_retired_in(shapes);
    members.retain(|(path, _)| !retired.contains(path));
    if members.is_empty() {
        return Ok(());
    }
    let mut classes = BTreeSet::new();
    for batch in Catalog::gather(remote, &Filter::default()).await?.batches() {
        classes.extend(batch?.names.into_iter().map(|name| name.class));
    }
    for (path, class) in members {
        if class.map_or(!classes.is_empty(), |class| classes.contains(&class)) {
            shapes.leave_out_retirement(&path);
            eprintln!(
                "{path} is retired in the file, but not here, where objects may hold it. If this \
                 cluster's build lacks it too, run `roost retire '{path}'`: values with it wait \
                 until then."
            );
        }
    }
    Ok(())
}

/// Fails if the cluster's build would misread the file. Later builds are then held to it too.
async fn record_shapes(
    remote: &mut Remote,
    mut shapes: ShapeRecord,
    retired: &[String],
) -> Result<()> {
    for name in retired {
        ensure!(
            shapes.retire(name),
            "the file has no field, member, method or effect named {name:?}"
        );
    }
    spare_hidden_members(remote, &mut shapes, retired).await?;
    let mut with_the_file = remote.config.shapes.clone();
    if let Err(misfit) = with_the_file.import(&shapes) {
        bail!("{misfit}. To retire what only the file has, import it with `--retire NAME`");
    }
    if with_the_file == remote.config.shapes {
        return Ok(());
    }
    remote.propose(ConfigChange::RecordImport(shapes)).await
}

async fn import(
    mut remote: Remote,
    (header, reader): (Header, Reader<impl BufRead>),
    contents: Contents,
    args: &Args,
) -> Result<()> {
    ensure!(remote.config.map.wire_6_in_force() || !header.needs_finished_upgrade(), UNFINISHED);
    let file = ImportedFile {
        id: header.file_id(),
        began: header.began.clone(),
        only_class: header.only_class(&contents, &remote.config.shapes),
        tenants: contents.tenants,
    };
    if !args.abandon_unfinished {
        unfinished::require_none_beside(&remote, &file).context("nothing was imported")?;
    }
    if header.cut.is_none() {
        eprintln!("{NOT_ONE_CUT}");
    }
    if let Some(shapes) = header.shapes.clone() {
        record_shapes(&mut remote, shapes, &args.retire).await.context("nothing was imported")?;
    }
    let mut shards = Shards::find(remote).await?;
    raise_version_floor(&shards, &header).await.context("nothing was imported")?;
    if args.abandon_unfinished {
        unfinished::abandon_those_beside(&mut shards.remote, &file).await?;
    }
    let earlier_claims = EarlierClaims::of(&header, &shards);
    unfinished::begin(&mut shards.remote, &file).await.context("nothing was imported")?;
    let remote = &shards.remote;
    let import = Import {
        remote,
        may_meet_last_release: shards.may_run_last_release(),
        file: file.id,
        source: ClusterId::of(&header.cluster),
        started_anyway: &args.start,
        gateways: Gateways::new(remote),
        endings: Endings::new()?.into(),
        progress: Progress::new("Imported", Some(contents.objects)).into(),
        imported: Cell::new(0),
        existing: Cell::new(0),
        refused: Cell::new(0),
        lacks_an_object: Cell::new(file.only_class.is_some()),
        held_back: Cell::new(0),
        earlier_claims,
        has_met_started_work: Cell::new(false),
        leaves_claims: Cell::new(false),
    };
    let stopped = "the import stopped part of the way; run it again with the very same export, \
                   since another one needs a fresh cluster";
    import.file(reader).await.context(stopped)?;
    let (imported, existing) = (import.imported.get(), import.existing.get());
    let summary = format!("Imported {imported} objects, beside {existing} from an earlier run,");
    import.progress.into_inner().finish(&summary);
    let (refused, held_back) = (import.refused.get(), import.held_back.get());
    if !import.leaves_claims.get() {
        let outcome = match (imported + existing, refused + held_back) {
            (_, 0) => ImportOutcome::AllIn,
            (0, _) => ImportOutcome::NothingIn,
            _ => ImportOutcome::PartlyIn,
        };
        let ending = unfinished::end(&mut shards.remote, &file, outcome);
        ending.await.context("cannot record that the import has ended; run it again")?;
    }
    let left_out =
        format!("{refused} objects were left out; remove the causes above and run again");
    if let Some(class) = file.only_class.filter(|_| refused == 0) {
        ensure!(
            held_back == 0,
            "the file has only the class `{class}`, so {held_back} objects were left out {HELD_BACK}"
        );
    }
    ensure!(held_back == 0, "{left_out}. So were {held_back} {HELD_BACK}");
    ensure!(refused == 0, left_out);
    Ok(())
}

struct Import<'a> {
    remote: &'a Remote,
    may_meet_last_release: bool,
    file: FileId,
    /// The exported cluster.
    source: ClusterId,
    started_anyway: &'a [String],
    gateways: Gateways<'a>,
    endings: RefCell<Endings>,
    progress: RefCell<Progress>,
    imported: Cell<u64>,
    existing: Cell<u64>,
    refused: Cell<u64>,
    /// An id of the cut is not in the file, or is neither restored nor claimed, so work would not find
    /// the cut there.
    lacks_an_object: Cell<bool>,
    held_back: Cell<u64>,
    earlier_claims: EarlierClaims,
    /// An earlier run has, or may have, restored an object that has work.
    has_met_started_work: Cell<bool>,
    leaves_claims: Cell<bool>,
}

type Numbered = (Record, PageNumber);

/// The shard in one site may hold objects whose confinements share too few sites with this one's.
/// Says whether another site is left to try.
fn aim_at_next_site((record, number): &mut Numbered, tried: &mut BTreeMap<Name, usize>) -> bool {
    let tried = tried.entry(record.name.clone()).or_default();
    let Some(site) = record.confined_to.get(*tried).filter(|_| !record.pinned) else {
        return false;
    };
    *tried += 1;
    // The refusal has ended this run for the id.
    (record.site, number.run) = (Some(site.clone()), number.run.wrapping_add(1));
    true
}

#[derive(Default)]
struct Batch {
    records: Vec<Numbered>,
    bytes: usize,
}

impl Import<'_> {
    async fn file(&self, mut reader: Reader<impl BufRead>) -> Result<()> {
        let first_page = PageNumber { run: u64::from_le_bytes(random_bytes()?), index: 0 };
        let records = std::iter::from_fn(|| reader.next().transpose());
        self.all(records.map(|record| Ok((record?.coming_from(self.source), first_page)))).await?;
        let is_partial = self.lacks_an_object.get();
        let is_held_back =
            |it: &Ending| is_partial && it.has_work && !self.is_started_anyway(&it.record.name);
        let endings = self.endings.borrow_mut().read()?;
        let endings = endings.filter(|it| !it.as_ref().is_ok_and(is_held_back));
        self.all(endings.map(|it| it.map(|it| (it.record, it.number)))).await?;
        let endings = self.endings.borrow_mut().read()?;
        let held_back = endings.filter(|it| it.as_ref().map_or(true, is_held_back));
        let withdrawals = stream::iter(held_back).map(async |ending| self.withdraw(ending?).await);
        withdrawals.buffer_unordered(WITHDRAWALS_AT_ONCE).try_collect().await
    }

    fn is_started_anyway(&self, Name { tenant, class, id }: &Name) -> bool {
        let names = [tenant.clone(), format!("{tenant}/{class}"), format!("{tenant}/{class}/{id}")];
        names.iter().any(|name| self.started_anyway.contains(name))
    }

    /// Frees the id, by having an empty object of a file that does not exist take it over.
    async fn withdraw(&self, Ending { mut record, number, .. }: Ending) -> Result<()> {
        self.held_back.update(|count| count + 1);
        // Messages that wait for it would run on an empty id, which could then never be restored.
        if self.has_met_started_work.get() && self.earlier_claims.may_exist() {
            eprintln!("held back {}, {STAYS_CLAIMED}", record.name);
            self.leaves_claims.set(true);
            return Ok(());
        }
        (record.site, record.pinned, record.confined_to) = (None, false, Vec::new());
        (record.page.first, record.page.schema) = (true, None);
        let (node, name) = (self.registrar(&record)?, record.name.clone());
        let number = PageNumber { run: !number.run, index: 0 };
        match self.send(node, FileId(number.run), vec![(record, number)]).await?.pop() {
            Some((_, Imported::Failed { detail, .. })) => {
                eprintln!("held back {name}, and cannot free its id: {detail}");
                self.leaves_claims.set(true);
            }
            _ => eprintln!("held back {name}"),
        }
        Ok(())
    }

    async fn all(&self, mut records: impl Iterator<Item = Result<Numbered>>) -> Result<()> {
        let batch_bytes = BATCH_BYTES.min(WAITING_BYTES / self.remote.config.map.nodes.len());
        let (mut filling, mut sent) = (BTreeMap::<NodeId, Batch>::new(), FuturesUnordered::new());
        while let Some((mut record, number)) = records.next().transpose()? {
            let node = self.registrar(&record)?;
            if !record.page.last {
                // Calls in flight would otherwise sit unread, and time out, while a large one
                // loads.
                while sent.next().await.transpose()?.is_some() {}
                self.large(node, (record, number), &mut records).await?;
                continue;
            }
            record.page.last = !record.has_work();
            let batch = filling.entry(node).or_default();
            batch.bytes += record.bytes();
            batch.records.push((record, number));
            if batch.bytes >= batch_bytes {
                sent.push(self.small(node, std::mem::take(batch).records));
            }
            if sent.len() >= super::BATCHES_AT_ONCE {
                sent.next().await.transpose()?;
            }
        }
        sent.extend(filling.into_iter().map(|(node, batch)| self.small(node, batch.records)));
        while sent.next().await.transpose()?.is_some() {}
        Ok(())
    }

    /// Where the object will be born.
    fn registrar(&self, Record { name, .. }: &Record) -> Result<NodeId> {
        let (map, key) =
            (&self.remote.config.map, ObjectKey::new(&name.tenant, &name.class, &name.id)?);
        Ok(map.shard(map.registrar(Slot::of(&key))).anchor)
    }

    /// Objects of one record each.
    async fn small(&self, node: NodeId, records: Vec<Numbered>) -> Result<()> {
        let outcomes = self.send(node, self.file, records).await?;
        outcomes.into_iter().try_for_each(|(sent, outcome)| {
            let has_work = sent.0.has_work();
            self.conclude(sent, has_work, outcome)
        })
    }

    /// An object's records, in order. Any of them may hold work, so none goes as the last.
    async fn large(
        &self,
        node: NodeId,
        (mut record, mut number): Numbered,
        rest: &mut impl Iterator<Item = Result<Numbered>>,
    ) -> Result<()> {
        let (mut outcome, mut has_work) = (Imported::Done, false);
        loop {
            has_work |= record.has_work();
            let is_last = std::mem::take(&mut record.page.last);
            if outcome == Imported::Done {
                let mut outcomes = self.send(node, self.file, vec![(record, number)]).await?;
                ((record, number), outcome) = outcomes.pop().context("the node sent no outcome")?;
            }
            if is_last {
                return self.conclude((record, number), has_work, outcome);
            }
            (record, _) = rest.next().expect("the reader refuses a file that ends in an object")?;
            number = number.next();
        }
    }

    /// Repeats each record for as long as that may help, since its object takes it only once.
    async fn send(
        &self,
        node: NodeId,
        file: FileId,
        mut records: Vec<Numbered>,
    ) -> Result<Vec<(Numbered, Imported)>> {
        let existing = self.take_out_existing(node, &mut records).await?;
        self.earlier_claims.look_among(records.iter().map(|it| &it.0), &self.gateways).await;
        let mut ended: Vec<_> = existing.into_iter().map(|it| (it, Imported::Exists)).collect();
        let (began, mut sites_tried) = (Instant::now(), BTreeMap::new());
        while !records.is_empty() {
            let outcomes: Vec<Imported> = self
                .gateways
                .near(node)?
                .request(Method::PUT, "/v1/admin/import", &(file, &records))
                .await?;
            for (mut sent, outcome) in std::mem::take(&mut records).into_iter().zip(outcomes) {
                match outcome {
                    Imported::Failed { retryable: true, .. } if began.elapsed() < PATIENCE => {
                        records.push(sent)
                    }
                    _ if outcome.is_refused_as("no_place")
                        && aim_at_next_site(&mut sent, &mut sites_tried) =>
                    {
                        records.push(sent)
                    }
                    outcome => ended.push((sent, outcome)),
                }
            }
            if !records.is_empty() {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
        Ok(ended)
    }

    /// An owner on the last release would give the file's receipt to an id in use, after which no
    /// run could restore it. So such ids are not sent while there may be one.
    async fn take_out_existing(
        &self,
        node: NodeId,
        records: &mut Vec<Numbered>,
    ) -> Result<Vec<Numbered>> {
        let firsts = records.iter().filter(|(it, _)| self.may_meet_last_release && it.page.first);
        let names: Vec<_> = firsts.map(|(record, _)| &record.name).collect();
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let gateway = self.gateways.near(node)?;
        let existing: Vec<Summary> =
            gateway.request(Method::PUT, "/v1/admin/summaries", &names).await?;
        let exists = |(record, _): &mut Numbered| existing.iter().any(|it| it.name == record.name);
        Ok(records.extract_if(.., exists).collect())
    }

    fn conclude(
        &self,
        (record, number): Numbered,
        has_work: bool,
        outcome: Imported,
    ) -> Result<()> {
        if has_work && (outcome == Imported::Exists || outcome.is_refused_as("unproven")) {
            self.has_met_started_work.set(true);
        }
        match outcome {
            Imported::Done if !record.page.last => {
                return self.endings.borrow_mut().add(record, number, has_work);
            }
            Imported::Done => self.imported.update(|count| count + 1),
            Imported::Exists => self.existing.update(|count| count + 1),
            // Going on would start work that could create it, and so keep its backup out.
            Imported::Failed { detail, retryable: true, is_claimed: false } => {
                bail!("cannot import {}: {detail}", record.name)
            }
            // Stopping here would leave every object that waits for its last page unavailable.
            Imported::Failed { detail, is_claimed, .. } => {
                self.lacks_an_object.update(|lacks| lacks || !is_claimed);
                self.leaves_claims.update(|leaves| leaves || is_claimed);
                eprintln!("cannot import {}: {detail}", record.name);
                self.refused.update(|count| count + 1);
            }
        }
        self.progress.borrow_mut().count_one();
        Ok(())
    }
}
