//! Sends the objects of a whole export to their owners. Each id takes a file at most once, so a run
//! can follow one that was stopped. No object's work starts until every id of the file is filled or
//! claimed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use roost_client::Method;
use roost_core::cluster::Slot;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::backup::{FileId, PageNumber};
use roost_node::admin::backup::{Imported, Record};
use roost_node::control::catalog::Name;

use crate::backup::BATCHES_AT_ONCE;
use crate::backup::contents::Contents;
use crate::backup::progress::Progress;
use crate::backup::spool::Spool;
use crate::operator::random_bytes;
use crate::remote::{Gateways, Remote};

pub const PLACE_ANYWHERE: &str =
    "; to restore it without its pin and confinement, add `--place-anywhere`";

pub const BATCH_BYTES: usize = 256 << 10;
/// Bounds the batches that are still filling, however many nodes there are.
const WAITING_BYTES: usize = 32 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Sending<'a> {
    remote: &'a Remote,
    file: FileId,
    places_anywhere: bool,
    gateways: Gateways<'a>,
    endings: RefCell<Spool<Ending>>,
    progress: RefCell<Progress>,
    imported: Cell<u64>,
    existing: Cell<u64>,
    left_out: Cell<u64>,
    /// An id of the file is neither restored nor claimed, so work would not find the cut there.
    lacks_an_object: Cell<bool>,
}

/// The objects that are not in when a run ends.
pub struct Tally {
    pub left_out: u64,
    /// These have work, and wait for those that were left out.
    pub waiting: u64,
}

/// An empty last page, which is held back until the whole file has been sent. An object's timers and
/// messages run from its last page on, and could create an object that comes later in the file.
#[derive(serde::Serialize, serde::Deserialize)]
struct Ending {
    page: Numbered,
    /// In any of the object's pages.
    has_work: bool,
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

fn new_run() -> Result<PageNumber> {
    Ok(PageNumber { run: u64::from_le_bytes(random_bytes()?), index: 0 })
}

fn has_no_place(outcome: &Imported) -> bool {
    outcome.is_refused_as("no_place") || outcome.is_refused_as("no_such_site")
}

#[derive(Default)]
struct Batch {
    records: Vec<Numbered>,
    bytes: usize,
}

impl<'a> Sending<'a> {
    pub fn new(remote: &'a Remote, file: FileId, objects: u64, places_anywhere: bool) -> Self {
        Self {
            remote,
            file,
            places_anywhere,
            gateways: Gateways::new(remote),
            endings: Spool::new(None).into(),
            progress: Progress::new("Imported", Some(objects)).into(),
            imported: Cell::new(0),
            existing: Cell::new(0),
            left_out: Cell::new(0),
            lacks_an_object: Cell::new(false),
        }
    }

    pub async fn run(
        self,
        contents: &Contents,
        records: impl Iterator<Item = Result<Record>>,
    ) -> Result<Tally> {
        // Otherwise the objects of one confinement could take every shard that another might have.
        if contents.first_confined().len() > 1 {
            for claim in contents.first_confined() {
                self.reserve_shard(claim.clone()).await?;
            }
        }
        let first_page = new_run()?;
        self.all(records.map(|record| Ok((record?, first_page)))).await?;

        let (is_partial, mut waiting) = (self.lacks_an_object.get(), 0);
        let endings = self.endings.replace(Spool::new(None)).read()?.filter(|ending| {
            let waits = is_partial && ending.as_ref().is_ok_and(|it| it.has_work);
            waiting += u64::from(waits);
            !waits
        });
        self.all(endings.map(|ending| Ok(ending?.page))).await?;

        let (imported, existing) = (self.imported.get(), self.existing.get());
        let summary =
            format!("Imported {imported} objects, beside {existing} from an earlier run,");
        self.progress.into_inner().finish(&summary);
        Ok(Tally { left_out: self.left_out.get(), waiting })
    }

    /// Has a shard take the claim's confinement on, without waiting for its members to change. Any
    /// refusal comes again with the object itself.
    async fn reserve_shard(&self, claim: Record) -> Result<()> {
        let (node, mut sites_tried) = (self.registrar(&claim)?, BTreeMap::new());
        let mut sent = [(claim, new_run()?)];
        loop {
            let outcomes = self.send_once(node, &sent).await?;
            let is_refused = outcomes.iter().any(|it| it.is_refused_as("no_place"));
            if !is_refused || !aim_at_next_site(&mut sent[0], &mut sites_tried) {
                return Ok(());
            }
        }
    }

    /// Has the owners check the records, and store none. Each goes as a later page of a run that
    /// never began, which is the last thing that an owner refuses a page for.
    pub async fn probe(&self, mut records: Vec<Record>) -> Result<Vec<(Name, Imported)>> {
        let (node, number) = (self.registrar(&records[0])?, new_run()?);
        records.iter_mut().for_each(|record| record.page.first = false);
        let outcomes =
            self.send(node, records.into_iter().map(|it| (it, number)).collect()).await?;
        let verdict = |((record, _), outcome): (Numbered, Imported)| {
            let has_passed = outcome.is_refused_as("import_lapsed");
            (record.name, if has_passed { Imported::Done } else { outcome })
        };
        Ok(outcomes.into_iter().map(verdict).collect())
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
            if sent.len() >= BATCHES_AT_ONCE {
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
                let mut outcomes = self.send(node, vec![(record, number)]).await?;
                ((record, number), outcome) = outcomes.pop().context("the node sent no outcome")?;
            }
            if is_last {
                return self.conclude((record, number), has_work, outcome);
            }
            // Its later records go wherever the first one has found a place.
            let (next, _) =
                rest.next().expect("the reader refuses a file that ends in an object")?;
            (record.page, number) = (next.page, number.next());
        }
    }

    /// Repeats each record for as long as that may help, since its object takes it only once.
    async fn send(
        &self,
        node: NodeId,
        mut records: Vec<Numbered>,
    ) -> Result<Vec<(Numbered, Imported)>> {
        let mut ended = Vec::new();
        let (began, mut sites_tried) = (Instant::now(), BTreeMap::new());
        while !records.is_empty() {
            let outcomes = self.send_once(node, &records).await?;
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
                    _ if has_no_place(&outcome) && self.lift_placement(&mut sent) => {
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

    async fn send_once(&self, node: NodeId, records: &[Numbered]) -> Result<Vec<Imported>> {
        let gateway = self.gateways.near(node)?;
        Ok(gateway.request(Method::PUT, "/v1/admin/import", &(self.file, records)).await?)
    }

    /// Says whether the record is worth sending again.
    fn lift_placement(&self, (record, number): &mut Numbered) -> bool {
        if !self.places_anywhere || !record.is_constrained() {
            return false;
        }
        eprintln!("{} loses its pin and confinement, which do not fit this cluster", record.name);
        (record.pinned, record.confined_to) = (false, Vec::new());
        number.run = number.run.wrapping_add(1); // The refusal has ended this run for the id.
        true
    }

    fn conclude(
        &self,
        (mut record, number): Numbered,
        has_work: bool,
        outcome: Imported,
    ) -> Result<()> {
        match outcome {
            Imported::Done if !record.page.last => {
                record.page.rows.clear();
                (record.page.first, record.page.last) = (false, true);
                let ending = Ending { page: (record, number.next()), has_work };
                return self.endings.borrow_mut().push(&ending);
            }
            Imported::Done => self.imported.update(|count| count + 1),
            Imported::Exists => self.existing.update(|count| count + 1),
            // Going on would start work that could create it, and so keep its backup out.
            Imported::Failed { detail, retryable: true, is_claimed: false } => {
                bail!("cannot import {}: {detail}", record.name)
            }
            // Stopping here would leave every object that waits for its last page unavailable.
            Imported::Failed { ref detail, is_claimed, .. } => {
                self.lacks_an_object.update(|lacks| lacks || !is_claimed);
                let advice = if has_no_place(&outcome) { PLACE_ANYWHERE } else { "" };
                eprintln!("cannot import {}: {detail}{advice}", record.name);
                self.left_out.update(|count| count + 1);
            }
        }
        self.progress.borrow_mut().count_one();
        Ok(())
    }
}
