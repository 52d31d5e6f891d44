//! Lets a shard's next leader go on with a long move that a person asked for.
//!
//! The source now and then writes down how far the target has committed. The next leader finds what
//! was written since in the log, and sends that and the remaining pages under a new transfer id, so
//! that no late chunk of the old leader can undo a newer one.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::Rows;
use roost_types::codec;
use roost_types::ids::{LogIndex, ObjectKey, ShardId, SiteId};
use serde::{Deserialize, Serialize};

use super::precopy::{AbortReason, Transfer, changes};
use super::reader::{ChunkReader, Phase};
use super::{Destination, Migrations};
use crate::messages::{ChannelRecord, MoveReason, TransferId};
use crate::rows::{BOOKMARKS, RowsExt, TRANSFERS, decode};

/// A move that is over sooner than this writes none.
pub const BOOKMARK_EVERY: Duration = Duration::from_millis(250);

/// Once the target has a chunk with this mark, it lacks only what was written after `written`,
/// the rows from `start` on, and attempts.
#[derive(Clone, Serialize, Deserialize)]
pub struct ResumePoint {
    pub written: LogIndex,
    pub start: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct Bookmark {
    mark: ResumePoint,
    pinned: bool,
    confined_to: Vec<SiteId>,
    copied_bytes: u64,
}

impl Migrations<'_, '_> {
    pub(super) fn write_bookmark(&mut self, key: &ObjectKey, transfer: &mut Transfer) {
        let now = self.txn.cx.now.instant;
        let is_due =
            transfer.destination.reason == MoveReason::Order && transfer.bookmark_at <= now;
        let Some(mark) = transfer.stored_mark.take_if(|_| is_due) else { return };
        (transfer.bookmarked, transfer.bookmark_at) = (Some(mark.written), now + BOOKMARK_EVERY);
        let Destination { pinned, confined_to, .. } = transfer.destination.clone();
        let bookmark = Bookmark { mark, pinned, confined_to, copied_bytes: transfer.copied_bytes };
        self.txn.put(&BOOKMARKS, key.as_bytes().clone(), &(bookmark, transfer.stored_chunks()));
    }

    /// Has the members keep the log that the bookmarks need.
    pub fn keep_bookmarked_log(&mut self) {
        let needed = self.state.transfers.values().filter_map(Transfer::needs_log_after).min();
        self.txn.keep_log_after(needed);
    }

    /// Goes on with the moves that an earlier leader left, or else aborts them.
    pub fn inherit_transfers(&mut self) {
        for (row, value) in self.txn.space(&TRANSFERS).under(b"", None, usize::MAX) {
            let key = row.try_into().expect("a transfer's row is its object's key");
            let (target, id) = decode(&value);
            if self.resume_transfer(&key, target, id).is_none() {
                self.log_abort(key, target, id, AbortReason::NewLeader);
            }
        }
        self.keep_bookmarked_log();
    }

    fn resume_transfer(&mut self, key: &ObjectKey, shard: ShardId, old: TransferId) -> Option<()> {
        let row = self.txn.space(&BOOKMARKS).get(key.as_bytes())?;
        let Bookmark { mark, pinned, confined_to, copied_bytes } = decode(&row);
        let phase =
            mark.start.map_or(Phase::Attempts { after: None }, |start| Phase::Rows { start });
        let reader = ChunkReader::new(phase);
        let missed = self.txn.log().changes_after(mark.written, &key.into())?;

        // Release 0.3.0 stores the bookmark alone, and ignores what follows it.
        if let Ok((Bookmark { .. }, chunks)) = codec::decode(&row) {
            self.rely_on(key, shard, chunks);
        }
        let via = self.channels.send_record(
            self.txn,
            shard,
            &ChannelRecord::Resume { object: key.clone(), transfer: old },
        );
        let id = TransferId { invitation: via.seq, ..old };
        let destination = Destination { shard, reason: MoveReason::Order, pinned, confined_to };
        let transfer = self.open_transfer(key, id, destination, reader);
        (transfer.bookmarked, transfer.copied_bytes) = (Some(mark.written), copied_bytes);
        missed.iter().for_each(|patch| changes(self.txn.state, key).note(patch));
        Some(())
    }
}
