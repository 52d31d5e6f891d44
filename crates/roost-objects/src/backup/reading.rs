//! Reads one shard's part of a cut, a bounded piece at a time.
//!
//! A query says where to go on, so it may be repeated, and put to any member that keeps the cut.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Stride;
use roost_storage::copier::row_cost;
use roost_storage::{ShardView, Space, SpaceView};
use roost_types::codec;
use roost_types::ids::{ChannelSeq, ObjectKey, ShardId, Version};
use serde::{Deserialize, Serialize};

use super::{PAGE_BYTES, is_portable};
use crate::channel::{last_received, outbox_position};
use crate::messages::{ChannelRecord, Handoff, Mail};
use crate::object::OutageRecord;
use crate::rows::{
    CHANNELS, HELD_MAIL, Header, LAST_ALARM_SET, LAST_WRITE_ROW, LastWrite, OUTBOX, Presence,
    RowsExt, VERSION_FLOOR, decode, version_floor,
};
use crate::tasks::is_cancelled_timer;

/// An answer stops with the page that passes this.
const ANSWER_BYTES: usize = 1 << 20;
/// What finding an object costs, counted as bytes, so that many empty ones end an answer too.
const OBJECT_BYTES: usize = 1 << 10;

/// All that an export reads before its last round.
pub fn spaces_between_objects() -> Vec<Space> {
    [&CHANNELS, &OUTBOX, &HELD_MAIL, &VERSION_FLOOR].map(Space::clone).into()
}

/// All that its last round reads besides the objects' own spaces.
pub fn spaces_beside_objects() -> Vec<Space> {
    vec![LAST_ALARM_SET.clone()]
}

/// Which objects an export has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    pub tenant: Option<String>,
    pub class: Option<String>,
}

impl Filter {
    pub fn admits(&self, tenant: &str, class: &str) -> bool {
        self.tenant.as_ref().is_none_or(|wanted| wanted == tenant)
            && self.class.as_ref().is_none_or(|wanted| wanted == class)
    }

    /// What the key of each object that it admits starts with.
    pub fn prefix(&self) -> Bytes {
        let names = self.tenant.iter().flat_map(|it| [it].into_iter().chain(&self.class));
        [ObjectKey::TAG].into_iter().chain(names.flat_map(|it| it.bytes().chain(*b"/"))).collect()
    }

    pub(super) fn admits_key(&self, key: &ObjectKey) -> bool {
        self.admits(key.tenant(), key.class())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query(pub(super) Part);

/// `after` is the last row that has been read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Part {
    Numbers,
    /// Only the records that come after what each shard had `received` at its own cut.
    Outbox {
        received: BTreeMap<ShardId, ChannelSeq>,
        after: Option<Bytes>,
    },
    HeldMail {
        after: Option<Bytes>,
    },
    Objects {
        filter: Filter,
        from: Bound<Space>,
        after: Option<Bytes>,
    },
    /// The rows that a move had copied here ahead of the object.
    Staged {
        object: ObjectKey,
        after: Option<Bytes>,
    },
}

impl Part {
    pub fn all_objects(filter: Filter) -> Self {
        let from = Bound::Included(Space(filter.prefix()));
        Self::Objects { filter, from, after: None }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CutAnswer {
    pub(super) found: Vec<CutItem>,
    /// The rest of the same part.
    pub(super) rest: Option<Part>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum CutItem {
    Numbers { received: BTreeMap<ShardId, ChannelSeq>, version_floor: Version },
    Mail(Mail),
    Arrival(ShardId, Box<Handoff>),
    Rows { object: ObjectKey, header: Box<Header>, rows: Vec<(Bytes, Bytes)>, are_last: bool },
    Staged(Vec<(Bytes, Bytes)>),
}

impl Query {
    pub fn answer(self, cut: &ShardView) -> CutAnswer {
        match self.0 {
            Part::Numbers => {
                let version_floor = version_floor(&cut.space(&VERSION_FLOOR));
                let found = vec![CutItem::Numbers { received: last_received(cut), version_floor }];
                CutAnswer { found, rest: None }
            }
            Part::Outbox { received, after } => read_outbox(cut, received, after.as_deref()),
            Part::HeldMail { after } => {
                let page = cut.space(&HELD_MAIL).page(b"", after.as_deref(), ANSWER_BYTES);
                let found = page.rows.iter().map(|(_, it)| CutItem::Mail(decode(it))).collect();
                CutAnswer {
                    found,
                    rest: page.more_after.map(|it| Part::HeldMail { after: Some(it) }),
                }
            }
            Part::Objects { filter, from, after } => read_objects(cut, filter, from, after),
            Part::Staged { object, after } => {
                let page = portable_page(&cut.space(&(&object).into()), after.as_deref());
                let rest = page.more_after.map(|it| Part::Staged { object, after: Some(it) });
                CutAnswer { found: vec![CutItem::Staged(page.rows)], rest }
            }
        }
    }
}

fn read_outbox(
    cut: &ShardView,
    received: BTreeMap<ShardId, ChannelSeq>,
    after: Option<&[u8]>,
) -> CutAnswer {
    let Stride { rows, more_after } = cut.space(&OUTBOX).page(b"", after, ANSWER_BYTES);
    let in_transit = |(row, record): &(Bytes, Bytes)| {
        let (to, seq) = outbox_position(row);
        match received.get(&to).is_none_or(|&last| last < seq).then(|| decode(record))? {
            ChannelRecord::Mail(mail) => Some(CutItem::Mail(mail)),
            ChannelRecord::Arrive(handoff) => Some(CutItem::Arrival(to, handoff)),
            // The rest are about where things are, which a restore decides anew.
            _ => None,
        }
    };
    let found = rows.iter().filter_map(in_transit).collect();
    CutAnswer { found, rest: more_after.map(|it| Part::Outbox { received, after: Some(it) }) }
}

fn read_objects(
    cut: &ShardView,
    filter: Filter,
    mut from: Bound<Space>,
    mut after: Option<Bytes>,
) -> CutAnswer {
    let (mut found, mut bytes, prefix) = (Vec::new(), 0, filter.prefix());
    let outages = OutageRecord::read(&cut.space(&LAST_ALARM_SET));
    while bytes < ANSWER_BYTES {
        // The command of 0.5.0 begins before the prefix.
        let is_past = |space: &Space| space.0 > prefix && !space.0.starts_with(&prefix);
        let next = cut.next_known_space(from.as_ref()).filter(|it| !is_past(it));
        let Some(object) = next.and_then(|space| ObjectKey::try_from(space.0).ok()) else {
            return CutAnswer { found, rest: None };
        };
        let space = Space::from(&object);
        let view = cut.space(&space);
        bytes += OBJECT_BYTES;
        if filter.admits_key(&object)
            && let Presence::Here(header) = Presence::of(&view)
        {
            let Stride { mut rows, more_after } = portable_page(&view, after.as_deref());
            // A page that ended early among removed rows was as much work as a full one.
            bytes += match more_after {
                Some(_) => PAGE_BYTES,
                None => rows.iter().map(|(row, value)| row_cost(row, Some(value))).sum(),
            };
            after = more_after;
            // An import brings timers before their names.
            if !header.importing {
                rows.retain(|(row, value)| !is_cancelled_timer(&view, row, value));
            }
            // Whatever may expire has an alarm.
            if header.alarm.is_some() && header.schema.is_some() {
                let owed = outages.owed_to(object.tenant(), &header);
                add_uncounted_time(&mut rows, after.is_none(), (&header, &view), owed);
            }
            found.push(CutItem::Rows {
                object,
                header: header.into(),
                rows,
                are_last: after.is_none(),
            });
        }
        from = if after.is_some() { Bound::Included(space) } else { Bound::Excluded(space) };
    }
    CutAnswer { found, rest: Some(Part::Objects { filter, from, after }) }
}

/// The shard's record of its outages stays behind, so the object takes its share along in its last page.
fn add_uncounted_time(
    rows: &mut Vec<(Bytes, Bytes)>,
    are_last: bool,
    (header, space): (&Header, &SpaceView),
    owed: Duration,
) {
    if owed.is_zero() {
        return;
    }
    let mut last_write = LastWrite::of(header, space);
    last_write.uncounted += owed;
    rows.retain(|(row, _)| row != LAST_WRITE_ROW);
    let value = last_write.row_to_save(header).filter(|_| are_last).map(codec::encode);
    rows.extend(value.map(|it| (Bytes::from_static(LAST_WRITE_ROW), it)));
}

fn portable_page(space: &SpaceView, after: Option<&[u8]>) -> Stride {
    let mut page = space.page(b"", after, PAGE_BYTES);
    page.rows.retain(|(row, _)| is_portable(row));
    page
}
