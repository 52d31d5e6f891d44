//! `roost import`: puts objects back. It overwrites none, and imports a file into each id at most
//! once, so it can always be run again. It succeeds only if every object of the file is in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use roost_client::{Method, Target};
use roost_core::cluster::Slot;
use roost_core::ids::{NodeId, ObjectKey, Version};
use roost_core::owner::backup::{FileId, Order, PageNumber, floor_for_restore, wait_for_restore};
use roost_node::admin::backup::{Imported, Record};
use roost_node::admin::catalog::Summary;
use roost_node::config::ConfigChange;
use roost_sdk::shape::ShapeRecord;
use tokio::sync::mpsc;

use super::endings::Endings;
use super::format::{Header, Reader};
use super::progress::Progress;
use super::shards::Shards;
use crate::operator::random_bytes;
use crate::remote::{Gateways, Remote};

const BATCH_BYTES: usize = 256 << 10;
/// Bounds the batches that are still filling, however many nodes there are.
const WAITING_BYTES: usize = 32 << 20;
const RECORDS_READ_AHEAD: usize = 64;
const PATIENCE: Duration = Duration::from_secs(60);

const NOT_ONE_CUT: &str = "This file is from an earlier release and is not one cut: its objects \
    are from different moments. A message between two of them may be lost or delivered twice, and \
    an effect may run again under a new key. Check the work that was under way when it was taken.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// From `roost export`, or - for standard input. A file is checked whole before any of it is
    /// used
    file: PathBuf,
    /// A part of the app that the file has, and that has been retired since, named as for
    /// `roost retire`. May be repeated
    #[arg(long, value_name = "NAME")]
    retire: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = Remote::connect_agreed(args.target).await?;
    if super::is_pipe(&args.file) {
        return import(
            remote,
            Reader::begin(BufReader::new(std::io::stdin()))?,
            None,
            &args.retire,
        )
        .await;
    }
    let cannot_import = || format!("cannot import {}", args.file.display());
    let open = || Reader::begin(BufReader::new(File::open(&args.file)?));
    // A pipe may have a path too, and can be read only once.
    let total = args.file.is_file().then(|| open()?.1.verify());
    let total = total.transpose().with_context(cannot_import)?;
    import(remote, open().with_context(cannot_import)?, total, &args.retire).await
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
    (header, reader): (Header, Reader<impl BufRead + Send + 'static>),
    total: Option<u64>,
    retired: &[String],
) -> Result<()> {
    if header.cut.is_none() {
        eprintln!("{NOT_ONE_CUT}");
    }
    if let Some(shapes) = header.shapes.clone() {
        record_shapes(&mut remote, shapes, retired).await.context("nothing was imported")?;
    }
    let shards = Shards::find(remote).await?;
    raise_version_floor(&shards, &header).await.context("nothing was imported")?;
    let remote = &shards.remote;
    let import = Import {
        remote,
        may_meet_last_release: shards.may_run_last_release(),
        file: header.file_id(),
        gateways: Gateways::new(remote),
        endings: Endings::new()?.into(),
        progress: Progress::new("Imported", total).into(),
        imported: Cell::new(0),
        existing: Cell::new(0),
        refused: Cell::new(0),
    };
    let stopped = "the import stopped part of the way; run it again with the very same export, \
                   since another one needs a fresh cluster";
    import.file(reader).await.context(stopped)?;
    let (imported, existing) = (import.imported.get(), import.existing.get());
    let summary = format!("Imported {imported} objects, beside {existing} from an earlier run,");
    import.progress.into_inner().finish(&summary);
    let refused = import.refused.get();
    ensure!(refused == 0, "{refused} objects were left out; remove the causes above and run again");
    Ok(())
}

struct Import<'a> {
    remote: &'a Remote,
    may_meet_last_release: bool,
    file: FileId,
    gateways: Gateways<'a>,
    endings: RefCell<Endings>,
    progress: RefCell<Progress>,
    imported: Cell<u64>,
    existing: Cell<u64>,
    refused: Cell<u64>,
}

type Numbered = (Record, PageNumber);

type Records = mpsc::Receiver<Result<Numbered>>;

/// Reads on a thread of its own, or calls in flight would sit unread, and time out, while a slow
/// pipe fills.
fn read_ahead(mut records: impl Iterator<Item = Result<Numbered>> + Send + 'static) -> Records {
    let (sender, receiver) = mpsc::channel(RECORDS_READ_AHEAD);
    std::thread::spawn(move || {
        let mut read = || {
            // Or the channel would close as it does after a whole file.
            let next = catch_unwind(AssertUnwindSafe(|| records.next()));
            next.unwrap_or_else(|_| Some(Err(anyhow!("the file could not be read"))))
        };
        while let Some(record) = read() {
            let is_sound = record.is_ok();
            if sender.blocking_send(record).is_err() || !is_sound {
                break;
            }
        }
    });
    receiver
}

#[derive(Default)]
struct Batch {
    records: Vec<Numbered>,
    bytes: usize,
}

impl Import<'_> {
    async fn file(&self, mut reader: Reader<impl BufRead + Send + 'static>) -> Result<()> {
        let first_page = PageNumber { run: u64::from_le_bytes(random_bytes()?), index: 0 };
        let records = std::iter::from_fn(move || reader.next().transpose());
        self.all(read_ahead(records.map(move |record| Ok((record?, first_page))))).await?;
        let endings = self.endings.borrow_mut().read()?;
        self.all(read_ahead(endings)).await
    }

    async fn all(&self, mut records: Records) -> Result<()> {
        let batch_bytes = BATCH_BYTES.min(WAITING_BYTES / self.remote.config.map.nodes.len());
        let (mut filling, mut sent) = (BTreeMap::<NodeId, Batch>::new(), FuturesUnordered::new());
        loop {
            let next = tokio::select! {
                biased;
                next = records.recv() => next.transpose()?,
                Some(ended) = sent.next() => {
                    ended?;
                    continue;
                }
            };
            let Some((mut record, number)) = next else { break };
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
        let outcomes = self.send(node, records).await?;
        outcomes.into_iter().try_for_each(|(sent, outcome)| self.conclude(sent, outcome))
    }

    /// An object's records, in order. Any of them may hold work, so none goes as the last.
    async fn large(
        &self,
        node: NodeId,
        (mut record, mut number): Numbered,
        rest: &mut Records,
    ) -> Result<()> {
        let mut outcome = Imported::Done;
        loop {
            let is_last = std::mem::take(&mut record.page.last);
            if outcome == Imported::Done {
                let mut outcomes = self.send(node, vec![(record, number)]).await?;
                ((record, _), outcome) = outcomes.pop().context("the node sent no outcome")?;
            }
            if is_last {
                return self.conclude((record, number), outcome);
            }
            let next = rest.recv().await;
            (record, _) = next.expect("the reader refuses a file that ends in an object")?;
            number = number.next();
        }
    }

    /// Repeats each record for as long as that may help, since its object takes it only once.
    async fn send(
        &self,
        node: NodeId,
        mut records: Vec<Numbered>,
    ) -> Result<Vec<(Numbered, Imported)>> {
        let existing = self.take_out_existing(node, &mut records).await?;
        let mut ended: Vec<_> = existing.into_iter().map(|it| (it, Imported::Exists)).collect();
        let began = Instant::now();
        while !records.is_empty() {
            let outcomes: Vec<Imported> = self
                .gateways
                .near(node)?
                .request(Method::PUT, "/v1/admin/import", &(self.file, &records))
                .await?;
            for (sent, outcome) in std::mem::take(&mut records).into_iter().zip(outcomes) {
                match outcome {
                    Imported::Failed { retryable: true, .. } if began.elapsed() < PATIENCE => {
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

    fn conclude(&self, (record, number): Numbered, outcome: Imported) -> Result<()> {
        match outcome {
            Imported::Done if !record.page.last => {
                return self.endings.borrow_mut().add(record, number);
            }
            Imported::Done => self.imported.update(|count| count + 1),
            // An owner on the last release says this of any id that is in use.
            Imported::Exists if !self.remote.config.map.wire_5_in_force() => {
                let doubt =
                    "it exists, and until `roost finish-upgrade` nothing shows from which file";
                eprintln!("cannot vouch for {}: {doubt}", record.name);
                self.refused.update(|count| count + 1);
            }
            Imported::Exists => self.existing.update(|count| count + 1),
            // Going on would start work that could create it, and so keep its backup out.
            Imported::Failed { detail, retryable: true, is_claimed: false } => {
                bail!("cannot import {}: {detail}", record.name)
            }
            // Stopping here would leave every object that waits for its last page unavailable.
            Imported::Failed { detail, .. } => {
                eprintln!("cannot import {}: {detail}", record.name);
                self.refused.update(|count| count + 1);
            }
        }
        self.progress.borrow_mut().count_one();
        Ok(())
    }
}
