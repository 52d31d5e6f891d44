//! Puts the shards' parts of a cut together into whole objects. It does no I/O: it says what to
//! ask.
//!
//! What was in a channel at the cut is folded into objects, so an import needs to know nothing of
//! it. An object in transit is exported from its record and the rows that went ahead of it. A batch
//! of messages goes back to the front of its sender's queue. Acknowledgements are left out, since
//! an import acknowledges whatever is awaited, and so is an effect's result, since the effect runs
//! again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use roost_storage::copier::row_cost;
use roost_types::bugs::Bug;
use roost_types::codec;
use roost_types::ids::{ChannelSeq, ObjectKey, ShardId, SiteId, Version};

use super::partial::{Doubt, MissingShards};
use super::reading::{CutAnswer, CutItem, Filter, Part, Query};
use super::{InTransit, PAGE_BYTES, Unplaced, WorkFilter, is_portable, with_short_errors};
use crate::dedup::export_key;
use crate::messages::{Handoff, Mail, MailContents, MailItem, ObjectPage};
use crate::rows::{Header, REPLACEMENT, row};
use crate::tasks::unsent_prefix;

type RowList = Vec<(Bytes, Bytes)>;

/// One page of an object.
#[derive(Debug)]
pub struct Exported {
    pub object: ObjectKey,
    /// Where it was, or was going.
    pub shard: ShardId,
    pub pinned: bool,
    pub confined_to: Vec<SiteId>,
    pub page: ObjectPage,
}

/// An object's rows were not whole at the cut.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is partly imported; finish that import, or delete the object")]
pub struct PartlyImported(ObjectKey);

/// Goes in rounds. In each, put every shard's [`query`](Self::query) to it until it has no more, in
/// any order or all at once. Then call [`next_round`](Self::next_round).
pub struct Export {
    filter: Filter,
    round: ExportRound,
    shards: BTreeMap<ShardId, ShardCursor>,
    /// By sender, then by receiver.
    received: BTreeMap<ShardId, BTreeMap<ShardId, ChannelSeq>>,
    /// The batches in transit, by sender, each with its receiver. The outboxes bound them.
    batches: BTreeMap<ObjectKey, Vec<(ObjectKey, Vec<MailItem>)>>,
    version_floor: Version,
    unplaced: Unplaced,
    missing: MissingShards,
}

/// As the number of the last record that a shard has received, it hides all that were sent there.
const ALL_RECEIVED: ChannelSeq = ChannelSeq(u64::MAX);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ExportRound {
    Numbers,
    Channels,
    Objects,
}

#[derive(Default)]
struct ShardCursor {
    unread: VecDeque<Part>,
    /// The objects that were on their way here, in the order of their parts in `unread`.
    arriving: VecDeque<Handoff>,
    /// An object has had its first page and not its last.
    is_in_object: bool,
}

impl Export {
    pub fn new(shards: impl IntoIterator<Item = ShardId>, filter: Filter) -> Self {
        let begin = |shard| {
            (shard, ShardCursor { unread: [Part::Numbers].into(), ..ShardCursor::default() })
        };
        Self {
            filter,
            round: ExportRound::Numbers,
            shards: shards.into_iter().map(begin).collect(),
            received: BTreeMap::new(),
            batches: BTreeMap::new(),
            version_floor: Version::default(),
            unplaced: Unplaced::default(),
            missing: MissingShards::default(),
        }
    }

    pub(super) fn in_last_round(shard: ShardId, part: Part, arriving: Option<Handoff>) -> Self {
        let (unread, arriving) = ([part].into(), arriving.into_iter().collect());
        let shards = [(shard, ShardCursor { unread, arriving, is_in_object: false })].into();
        Self { round: ExportRound::Objects, shards, ..Self::new([], Filter::default()) }
    }

    /// The cluster has these shards too, but the cut does not. End with [`Self::remainder`].
    #[must_use]
    pub fn without(mut self, missing: BTreeSet<ShardId>) -> Self {
        self.missing.shards = missing;
        self
    }

    /// Once the second round is over, the objects whose rows had been copied to a missing shard and then
    /// left. The export lacks each, unless it has come back.
    pub fn copied_to_missing(&self) -> impl Iterator<Item = &ObjectKey> {
        let departures = self.missing.stranded.values().map(|(_, handoff)| handoff);
        departures.filter(|it| it.transfer.is_some()).map(|it| &it.object)
    }

    /// Between the second round and the last, the objects that were on their way to another shard.
    pub fn in_transit(&self) -> InTransit {
        self.shards.values().flat_map(|shard| &shard.arriving).collect()
    }

    /// Whole once the last round is over.
    pub fn unplaced(&self) -> Unplaced {
        self.unplaced.clone()
    }

    /// After the last round, the objects that were last seen on their way to a missing shard. Their
    /// work is left out but for timers, since that shard may have done it.
    pub fn remainder(&mut self) -> Result<(Vec<Exported>, BTreeSet<Doubt>), PartlyImported> {
        let mut pages = Vec::new();
        while let Some((object, (shard, handoff))) = self.missing.stranded.pop_first() {
            if handoff.transfer.is_some() {
                self.missing.doubts.insert(Doubt::LostInMove(object));
                continue;
            }
            let rows = handoff.chunk.patch.rows.into_iter().filter(|(row, _)| is_portable(row));
            let rows = rows.filter_map(|(row, value)| Some((row, value?))).collect();
            self.batches.remove(&object);
            let mut filter = WorkFilter::new(true);
            for mut exported in self.pages(shard, &object, &handoff.header, rows, true)? {
                exported.page.rows.retain(|(row, value)| filter.keeps(row, value));
                if exported.page.last {
                    exported.page.rows.extend(filter.end_object());
                }
                pages.push(exported);
            }
            self.missing.doubts.insert(Doubt::Stranded(object));
        }
        Ok((pages, std::mem::take(&mut self.missing.doubts)))
    }

    /// The same until it is answered.
    pub fn query(&self, shard: ShardId) -> Option<Query> {
        self.shards[&shard].unread.front().cloned().map(Query)
    }

    /// False if the export is whole.
    pub fn next_round(&mut self) -> bool {
        assert!(self.shards.values().all(|it| it.unread.is_empty()), "the round is not over");
        self.round = match self.round {
            ExportRound::Numbers => ExportRound::Channels,
            ExportRound::Channels => ExportRound::Objects,
            ExportRound::Objects => {
                // A message whose sender was in a missing shard is lost with it.
                let orphan = self.batches.keys().next().filter(|_| self.missing.shards.is_empty());
                assert!(orphan.is_none(), "{orphan:?} has mail in transit, and is not in the cut");
                return false;
            }
        };
        let present = Vec::from_iter(self.shards.keys().map(|&shard| (shard, ALL_RECEIVED)));
        for (shard, ShardCursor { unread, arriving, .. }) in &mut self.shards {
            if self.round == ExportRound::Channels {
                let mut received = self.received.remove(shard).unwrap_or_default();
                received.extend(self.missing.shards.iter().map(|&shard| (shard, ALL_RECEIVED)));
                unread.extend([
                    Part::Outbox { received, after: None },
                    Part::HeldMail { after: None },
                ]);
                if !self.missing.shards.is_empty() {
                    let received = present.iter().copied().collect();
                    unread.push_back(Part::Outbox { received, after: None });
                }
            } else {
                unread.push_back(Part::all_objects(self.filter.clone()));
                let staged = |it: &Handoff| Part::Staged { object: it.object.clone(), after: None };
                unread.extend(arriving.iter().map(staged));
            }
        }
        true
    }

    /// The highest of any shard, once the first round is over.
    pub fn version_floor(&self) -> Version {
        self.version_floor
    }

    /// Among the pages from one shard, those of an object follow each other.
    pub fn on_answer(
        &mut self,
        shard: ShardId,
        CutAnswer { found, rest }: CutAnswer,
    ) -> Result<Vec<Exported>, PartlyImported> {
        let (unread, ends_part) = (&mut self.progress(shard).unread, rest.is_none());
        let is_for_missing = matches!(
            unread.pop_front(),
            Some(Part::Outbox { received, .. }) if received.get(&shard) == Some(&ALL_RECEIVED)
        );
        rest.into_iter().for_each(|rest| unread.push_front(rest));
        let mut pages = Vec::new();
        for found in found {
            match found {
                CutItem::Numbers { received, version_floor } => {
                    self.version_floor = self.version_floor.max(version_floor);
                    for (sender, last) in received {
                        self.received.entry(sender).or_default().insert(shard, last);
                    }
                }
                CutItem::Mail(mail) => self.keep_batch(mail, is_for_missing),
                CutItem::Arrival(_, handoff) if !self.filter.admits_key(&handoff.object) => {}
                CutItem::Arrival(_, handoff) if is_for_missing => {
                    self.missing.on_departure(shard, *handoff);
                }
                CutItem::Arrival(to, handoff) => self.progress(to).arriving.push_back(*handoff),
                CutItem::Rows { object, header, rows, are_last } => {
                    pages.extend(self.pages(shard, &object, &header, rows, are_last)?);
                }
                CutItem::Staged(rows) => pages.extend(self.on_staged(shard, rows, ends_part)?),
            }
        }
        Ok(pages)
    }

    fn progress(&mut self, shard: ShardId) -> &mut ShardCursor {
        self.shards.get_mut(&shard).expect("every shard that there was at the cut is read")
    }

    fn keep_batch(&mut self, Mail { to, contents }: Mail, is_for_missing: bool) {
        if let MailContents::Batch(sender, items) | MailContents::Replies(sender, items) = contents
            && self.filter.admits_key(&sender.object)
            && !Bug::ForgottenMailInTransit.is_planted()
        {
            if is_for_missing {
                self.missing.on_mail(&sender.object, &to, &items);
            }
            let batches = self.batches.entry(sender.object).or_default();
            // Replies may be under way beside a batch, and would be given the same rows.
            match batches.iter_mut().find(|(receiver, _)| *receiver == to) {
                Some((_, earlier)) => earlier.extend(items),
                None => batches.push((to, items)),
            }
        }
    }

    fn on_staged(
        &mut self,
        shard: ShardId,
        mut rows: RowList,
        are_last: bool,
    ) -> Result<Vec<Exported>, PartlyImported> {
        let handoff = self.progress(shard).arriving.pop_front().expect("its rows were asked for");
        let changes = &handoff.chunk.patch;
        // Without a transfer the record has the whole object, and the rows are an abandoned copy.
        rows.retain(|(row, _)| {
            handoff.transfer.is_some()
                && !changes.rows.contains_key(row)
                && !changes.cleared.iter().any(|prefix| row.starts_with(prefix))
        });
        if are_last {
            let portable = changes.rows.iter().filter(|(row, _)| is_portable(row));
            rows.extend(portable.filter_map(|(row, value)| Some((row.clone(), value.clone()?))));
        }
        let pages = self.pages(shard, &handoff.object, &handoff.header, rows, are_last);
        if !are_last {
            self.progress(shard).arriving.push_front(handoff);
        }
        pages
    }

    fn pages(
        &mut self,
        shard: ShardId,
        object: &ObjectKey,
        header: &Header,
        mut rows: RowList,
        are_last: bool,
    ) -> Result<Vec<Exported>, PartlyImported> {
        if header.importing && !header.is_being_replaced() {
            return Err(PartlyImported(object.clone()));
        }
        rows.extend(self.missing.on_found(object));
        // The staged rows of a replacement are the object's own from its commit on, and not before.
        rows.retain_mut(|(row, value)| {
            let is_staged = row.starts_with(REPLACEMENT);
            if is_staged {
                *row = row.slice(REPLACEMENT.len()..);
            }
            if is_staged && header.is_being_replaced() {
                self.unplaced.add(object, row, value);
            }
            !is_staged || header.is_being_replaced()
        });
        if are_last {
            let batches = self.batches.remove(object).into_iter().flatten();
            rows.extend(batches.flat_map(|(to, items)| unsent_again(&to, items, header.version)));
        }
        let begins = !std::mem::replace(&mut self.progress(shard).is_in_object, !are_last);
        let &Header { version, schema, time, serial, pinned, .. } = header;
        let rows =
            rows.into_iter().map(|(row, value)| (row.clone(), with_short_errors(&row, value)));
        let pages = paginate(rows.map(|row| export_key(&header.keys, row)));
        let count = pages.len();
        let export = |(position, rows)| {
            let (first, last) = (begins && position == 0, are_last && position + 1 == count);
            let page = ObjectPage { version, schema, time, serial, first, last, rows };
            let (object, confined_to) = (object.clone(), header.confined_to.clone());
            Exported { object, shard, pinned, confined_to, page }
        };
        Ok(pages.into_iter().enumerate().map(export).collect())
    }
}

/// Rows that sort before those of all other messages to `to`: those that never left have numbers
/// above zero, and those that an earlier export put back had a lower version.
fn unsent_again(to: &ObjectKey, items: Vec<MailItem>, version: Version) -> RowList {
    let unsent = |(position, item)| {
        let number = [0, u64::MAX - version.0, position].map(u64::to_be_bytes);
        (row(&[&unsent_prefix(to), number.as_flattened()]), codec::encode(&item))
    };
    (0..).zip(items).map(unsent).collect()
}

/// At least one page. Each stops with the row that fills it.
fn paginate(rows: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<RowList> {
    let (mut pages, mut page, mut bytes) = (Vec::new(), Vec::new(), 0);
    for (row, value) in rows {
        if bytes >= PAGE_BYTES {
            pages.push(std::mem::take(&mut page));
            bytes = 0;
        }
        bytes += row_cost(&row, Some(&value));
        page.push((row, value));
    }
    pages.push(page);
    pages
}
