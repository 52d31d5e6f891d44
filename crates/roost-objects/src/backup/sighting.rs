//! What a shard's rows and entries say of one object, for a reader that follows it through a backup.

use roost_storage::{ShardView, Space, WriteSet};
use roost_types::cluster::Slot;
use roost_types::ids::{ChannelSeq, ObjectKey, ShardId, Version};

use super::{Export, Filter};
use crate::channel::{last_received, outbox_position};
use crate::messages::{ChannelRecord, Handoff};
use crate::rows::{
    CHANNELS, HEADER_ROW, Header, HeaderRow, OUTBOX, RowsExt, SlotState, UNUSED_SLOTS, decode,
    slot_space,
};

/// All the spaces that can say where the object is, or hold part of it.
pub fn spaces_about(object: &ObjectKey) -> Vec<Space> {
    let own = [&CHANNELS, &OUTBOX, &UNUSED_SLOTS].map(Space::clone);
    own.into_iter().chain([object.into(), slot_space(Slot::of(object))]).collect()
}

/// A record in a shard's outbox that hands an object over.
pub struct Departure {
    from: ShardId,
    pub to: ShardId,
    seq: ChannelSeq,
    handoff: Box<Handoff>,
}

impl Departure {
    pub fn all_of(object: &ObjectKey, from: ShardId, view: &ShardView) -> Vec<Self> {
        let rows = view.space(&OUTBOX).under(b"", None, usize::MAX);
        rows.iter().filter_map(|(row, record)| Self::of(object, from, row, record)).collect()
    }

    fn of(object: &ObjectKey, from: ShardId, row: &[u8], record: &[u8]) -> Option<Self> {
        let ChannelRecord::Arrive(handoff) = decode(record) else { return None };
        let (to, seq) = outbox_position(row);
        (handoff.object == *object).then_some(Self { from, to, seq, handoff })
    }

    /// `target` shows the receiver at the same cut.
    pub fn is_under_way(&self, target: &ShardView) -> bool {
        last_received(target).get(&self.from).is_none_or(|&last| last < self.seq)
    }

    /// It needs only the receiver's answers, and no other round.
    pub fn into_export(self) -> Export {
        Export::of_arrival(self.to, *self.handoff)
    }
}

impl Export {
    /// Of the objects that are in one shard, without their messages in transit. It has one round.
    pub fn of_residents(shard: ShardId) -> Self {
        Self::in_last_round(shard, super::reading::Part::all_objects(Filter::default()), None)
    }

    fn of_arrival(shard: ShardId, handoff: Handoff) -> Self {
        let part = super::reading::Part::Staged { object: handoff.object.clone(), after: None };
        Self::in_last_round(shard, part, Some(handoff))
    }
}

/// What one entry shows of an object.
#[derive(Default)]
pub struct Sighting {
    /// Its version after the entry, and whether it then had data.
    pub state: Option<(Version, bool)>,
    pub left_for: Option<ShardId>,
    /// Its registrar may have changed, so it could be born in any shard.
    pub slot_moved: bool,
}

impl Sighting {
    /// `spaces` are those [about](spaces_about) the object.
    pub fn of(object: &ObjectKey, spaces: &[Space], shard: ShardId, entry: &WriteSet) -> Self {
        let state = |header: &Header| {
            let is_whole = !header.importing || header.is_being_replaced();
            is_whole.then_some((header.version, header.schema.is_some()))
        };
        let mut seen = Self::default();
        for (space, edits) in entry.spaces().filter(|it| spaces.iter().any(|of| *of.0 == *it.0)) {
            let mut written = edits.rows().filter_map(|(row, value)| Some((row, value?)));
            if *space == *OUTBOX.0 {
                for it in written.filter_map(|(row, it)| Departure::of(object, shard, row, it)) {
                    seen.state = seen.state.max(state(&it.handoff.header));
                    seen.left_for = Some(it.to);
                }
            } else if *space == **object.as_bytes() {
                let header = written.find(|it| it.0 == HEADER_ROW).map(|it| decode(it.1));
                if let Some(HeaderRow::Here(header) | HeaderRow::Ahead(header, _)) = header {
                    seen.state = seen.state.max(state(&header));
                }
            } else if *space == *UNUSED_SLOTS.0 {
                let group = Slot::of(object).group.to_be_bytes();
                seen.slot_moved |= written.any(|(row, _)| row == group);
            } else if *space != *CHANNELS.0 {
                let header = written.find(|it| it.0 == HEADER_ROW).map(|it| decode(it.1));
                seen.slot_moved |= matches!(header, Some(SlotState::Left(..)));
            }
        }
        seen
    }
}
