//! What a log entry does to tenants' data, with all that only moves it taken out.
//!
//! An entry has each space's net edits, and three kinds of those are not what they seem:
//!
//! - Rows that come without the object's header are a copy that goes ahead of a move. They are no change.
//! - A departure wipes out the entry's edits, so those are taken from its [notes](DepartureNote).
//! - An arrival writes the rows that came with the object. Only what differs from those is a change, so
//!   a reader remembers what is [in transit](InTransit).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roost_storage::WriteSet;
use roost_types::ids::{ObjectKey, Version};
use roost_types::rows::edit::Edits;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Exported, Filter};
use crate::channel::WITNESS_ROW;
use crate::messages::{ChannelRecord, Handoff};
use crate::rows::{
    CHANNELS, DATA_PREFIX, DEPARTURE_NOTES, DepartureNote, HEADER_ROW, Header, HeaderRow, OUTBOX,
    REFUSED_ARRIVALS, decode,
};

/// What one entry did to one object's data.
#[derive(Clone, Debug, PartialEq)]
pub struct ObjectChange {
    pub object: ObjectKey,
    /// After the entry.
    pub version: Version,
    /// `None` if the object was deleted.
    pub schema: Option<u32>,
    /// All its earlier rows go first.
    pub is_cleared: bool,
    /// Without their prefix. `None` removes the row.
    pub rows: Vec<(Bytes, Option<Bytes>)>,
}

impl ObjectChange {
    /// The data of an exported page, as if it were written. `None` for an object of Roost's own.
    pub fn of_page(Exported { object, page, .. }: Exported) -> Option<Self> {
        let rows = page.rows.into_iter().filter_map(|(row, it)| Some((own_key(row)?, Some(it))));
        let (version, schema, rows) = (page.version, page.schema, rows.collect());
        (!object.is_roosts_own()).then_some(Self {
            object,
            version,
            schema,
            is_cleared: false,
            rows,
        })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Untraceable {
    #[error("{0:?} was restored by the import of a whole export, which must end first")]
    Imported(ObjectKey),
    #[error("{0:?} was moved by a node of release 0.4.0, whose log does not tell what changed")]
    EarlierRelease(ObjectKey),
    #[error("the log has an edit of {0:?} that this release does not know")]
    UnknownEdit(ObjectKey),
    #[error("a shard has lost writes that another had heard of")]
    GoneBack,
}

/// What an entry shows of an object that its shard had, for [`InTransit::follow`].
pub struct Trace {
    /// It may also have the rows that the object arrived with.
    change: ObjectChange,
    /// More of its rows are to come at this version.
    is_unfinished: bool,
    left_with: Option<Luggage>,
}

/// The data that goes along with a moving object. A large one has sent most of its rows ahead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Luggage {
    version: Version,
    /// The digest of each row.
    rows: BTreeSet<u64>,
    /// That of each key, if these rows take the place of all that went ahead, as after a put-back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    all_keys: Option<BTreeSet<u64>>,
}

/// The objects that have left one shard and not reached the next, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InTransit(BTreeMap<String, Luggage>);

/// The rows that a cut has given of objects whose owners had yet to put them into place, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unplaced(BTreeMap<String, BTreeSet<u64>>);

impl Trace {
    pub fn all_in(entry: &WriteSet, filter: &Filter) -> Result<Vec<Self>, Untraceable> {
        let is_wanted = |it: &ObjectKey| !it.is_roosts_own() && filter.admits_key(it);
        let (mut traces, mut vacated) = (Vec::new(), BTreeSet::new());
        let (mut outbox, mut notes) = (Edits::default(), Edits::default());
        for (space, edits) in entry.spaces() {
            let is_witnessed = || edits.rows().any(|(row, _)| row == WITNESS_ROW);
            if *space == *OUTBOX.0 {
                outbox = edits;
            } else if *space == *DEPARTURE_NOTES.0 {
                notes = edits;
            } else if *space == *REFUSED_ARRIVALS.0 || *space == *CHANNELS.0 && is_witnessed() {
                return Err(Untraceable::GoneBack);
            } else if let Some(object) =
                ObjectKey::try_from(entry.share(space)).ok().filter(is_wanted)
            {
                vacated.extend(edits.cleared().any(<[u8]>::is_empty).then(|| object.clone()));
                traces.extend(Self::of_resident(object, entry, edits)?);
            }
        }
        if vacated.is_empty() {
            return Ok(traces);
        }
        let mut noted = BTreeMap::<_, Vec<_>>::new();
        for (object, note) in notes.rows().filter_map(|it| DepartureNote::parse(entry.share(it.0)))
        {
            noted.entry(object).or_default().push(note);
        }
        for record in outbox.rows().filter_map(|(_, record)| record) {
            let (mut trace, handoff) = match decode(record) {
                ChannelRecord::Arrive(it) => (Self::bare(it.object.clone(), &it.header), Some(it)),
                ChannelRecord::Retire { object, floor, .. } => (
                    Self::bare(object, &Header { version: floor.version, ..Header::default() }),
                    None,
                ),
                _ => continue,
            };
            // A shard also passes on the retirements of objects that it never had.
            if !vacated.contains(&trace.change.object) {
                continue;
            }
            if !notes.rows().any(|(key, _)| key == DepartureNote::ALL_NOTED) {
                return Err(Untraceable::EarlierRelease(trace.change.object));
            }
            for note in noted.remove(&trace.change.object).unwrap_or_default() {
                trace.add(note, handoff.as_deref());
            }
            traces.push(Self { left_with: handoff.as_deref().map(Luggage::of), ..trace });
        }
        Ok(traces)
    }

    pub fn object(&self) -> &ObjectKey {
        &self.change.object
    }

    /// Whether it has only some of its new rows so far. A restore or a migration places many in steps.
    pub fn is_being_replaced(&self) -> bool {
        self.is_unfinished && self.change.schema.is_some()
    }

    fn bare(object: ObjectKey, &Header { version, schema, importing, .. }: &Header) -> Self {
        let change = ObjectChange { object, version, schema, is_cleared: false, rows: Vec::new() };
        Self { change, is_unfinished: importing, left_with: None }
    }

    /// `None` unless the object is in the shard after the entry.
    fn of_resident(
        object: ObjectKey,
        entry: &WriteSet,
        edits: Edits<'_>,
    ) -> Result<Option<Self>, Untraceable> {
        let header = edits.rows().find(|it| it.0 == HEADER_ROW).and_then(|it| it.1).map(decode);
        let Some(HeaderRow::Here(header) | HeaderRow::Ahead(header, _)) = header else {
            return Ok(None);
        };
        if edits.cleared().any(|it| it.starts_with(DATA_PREFIX) && it != DATA_PREFIX) {
            return Err(Untraceable::UnknownEdit(object));
        }
        let mut trace = Self::bare(object, &header);
        // All of the space is cleared only to drop a copy that had gone ahead in vain.
        trace.change.is_cleared = edits.cleared().any(|prefix| prefix == DATA_PREFIX);
        trace.change.rows.extend(edits.rows().filter_map(|(row, value)| {
            Some((entry.share(row.strip_prefix(DATA_PREFIX)?), value.map(|it| entry.share(it))))
        }));
        Ok(Some(trace))
    }

    /// A handoff has every row that was written in its entry, even if others went ahead of it.
    fn add(&mut self, note: DepartureNote, handoff: Option<&Handoff>) {
        match note {
            DepartureNote::Cleared(version) => {
                (self.change.is_cleared, self.change.version) = (true, version);
            }
            DepartureNote::Row(row) => {
                let value = handoff.and_then(|it| it.chunk.patch.rows.get(&row)?.clone());
                self.change.rows.extend(own_key(row).map(|key| (key, value)));
            }
        }
    }
}

impl Luggage {
    fn of(handoff: &Handoff) -> Self {
        let digest = |(row, value): (&Bytes, &Option<Bytes>)| {
            Some(digest(row.strip_prefix(DATA_PREFIX)?, value.as_deref()))
        };
        let rows = handoff.chunk.patch.rows.iter().filter_map(digest).collect();
        let patch = &handoff.chunk.patch;
        let all_keys = patch.cleared.iter().any(|it| it == DATA_PREFIX).then(|| {
            let kept = patch.rows.iter().filter(|it| it.1.is_some());
            kept.filter_map(|(row, _)| row.strip_prefix(DATA_PREFIX)).map(xxh3_64).collect()
        });
        Self { version: handoff.header.version, rows, all_keys }
    }

    /// Whether the arrival's entry clears the object only since it came that way.
    fn explains_clearing(&self, change: &ObjectChange) -> bool {
        let names_all = |keys: &BTreeSet<u64>| {
            keys.is_subset(&change.rows.iter().map(|(key, _)| xxh3_64(key)).collect())
        };
        change.version <= self.version
            || change.schema.is_some() && self.all_keys.as_ref().is_some_and(names_all)
    }
}

impl Unplaced {
    pub(super) fn add(&mut self, object: &ObjectKey, row: &[u8], value: &[u8]) {
        let digest = row.strip_prefix(DATA_PREFIX).map(|key| digest(key, Some(value)));
        self.0.entry(name_of(object).into()).or_default().extend(digest);
    }

    /// Takes those rows out of the trace. The last of them may share an entry with later writes.
    pub fn leave_out(&mut self, trace: &mut Trace) {
        let name = name_of(&trace.change.object);
        let Some(given) = self.0.remove(name).filter(|_| !trace.change.is_cleared) else { return };
        trace.change.rows.retain(|(key, value)| !given.contains(&digest(key, value.as_deref())));
        if trace.is_unfinished {
            self.0.insert(name.into(), given);
        }
    }
}

impl<'a> FromIterator<&'a Handoff> for InTransit {
    fn from_iter<T: IntoIterator<Item = &'a Handoff>>(handoffs: T) -> Self {
        Self(handoffs.into_iter().map(|it| (name_of(&it.object).into(), Luggage::of(it))).collect())
    }
}

impl InTransit {
    /// Takes the traces of all shards in the order of their stamps. `None` if no data changed.
    pub fn follow(&mut self, trace: Trace) -> Result<Option<ObjectChange>, Untraceable> {
        let Trace { mut change, is_unfinished, left_with } = trace;
        let name = name_of(&change.object);
        // An object has one holder, so its first trace after a departure is its arrival.
        if let Some(brought) = self.0.remove(name) {
            change.is_cleared = change.is_cleared && !brought.explains_clearing(&change);
            let is_old =
                |key: &[u8], value: Option<&[u8]>| brought.rows.contains(&digest(key, value));
            change.rows.retain(|(key, value)| change.is_cleared || !is_old(key, value.as_deref()));
        }
        self.0.extend(left_with.map(|luggage| (name.into(), luggage)));
        change.rows.retain(|(_, value)| value.is_some() || !change.is_cleared);
        match change.rows.is_empty() {
            // Their schema comes only with the last page.
            false if is_unfinished && change.schema.is_none() => {
                Err(Untraceable::Imported(change.object))
            }
            is_empty => Ok((!is_empty || change.is_cleared).then_some(change)),
        }
    }
}

fn own_key(row: Bytes) -> Option<Bytes> {
    row.starts_with(DATA_PREFIX).then(|| row.slice(DATA_PREFIX.len()..))
}

fn name_of(object: &ObjectKey) -> &str {
    str::from_utf8(object.as_bytes()).expect("an object's key is text")
}

/// No value is empty, since each is JSON.
fn digest(key: &[u8], value: Option<&[u8]>) -> u64 {
    xxh3_64_with_seed(value.unwrap_or_default(), xxh3_64(key))
}
