//! A member's side of a copy.

use crate::copier::Pass;
use crate::shard::host::Host;
use crate::shard::ledger::{Holding, Ledger, Record};
use crate::shard::log::Base;
use crate::shard::piece::Piece;
use crate::shard::replica::{Replica, Role};
use crate::storage::Storage;

impl Replica {
    pub fn on_piece(&mut self, host: &mut Host, pass: Pass, mut piece: Piece) {
        self.owe_ack();
        if let Some(base) = piece.base.take() {
            self.start_from(host, base);
        }
        let Role::Following(following) = &mut self.role else { return };
        let (ledger, last) = (&mut self.ledger, piece.last());
        if ledger.holding() == Holding::LogOnly && ledger.log().contains(piece.prev) {
            ledger.commit_through(&mut host.storage, piece.prev.index);
        }
        match ledger.cursor() {
            None if ledger.is_whole() && ledger.log().contains(last) => {}
            Some(cursor) if cursor.has(&piece) => return,
            // Pieces can come faster than checkpoints take them. What is dropped comes again.
            Some(cursor) if cursor.may_take(&piece) && !host.storage.is_behind() => {
                take(ledger, &mut host.storage, piece);
            }
            _ => return following.missed = Some(pass),
        }
        (following.verified, following.missed) = (following.verified.max(last.index), None);
    }

    pub fn on_stand_in(&mut self, host: &mut Host, base: Base) {
        self.start_from(host, base);
        if self.ledger.holding() == Holding::Partial {
            self.ledger.record(&mut host.storage, Record::TakeLog);
        }
    }

    /// Drops all that the member has, unless it can go on from that.
    fn start_from(&mut self, host: &mut Host, base: Base) {
        let Role::Following(following) = &mut self.role else { return };
        if must_start_from(&self.ledger, &base) {
            // The base is backed and this member lacks it, so three whole ones hold all it drops.
            following.verified = base.position.index;
            let holding = Holding::Partial;
            self.ledger.record(&mut host.storage, Record::Reset { base, holding });
        }
    }
}

fn must_start_from(ledger: &Ledger, base: &Base) -> bool {
    match ledger.holding() {
        Holding::Tombstone => base.position.index >= ledger.commit(),
        _ if ledger.is_whole() || ledger.cursor().is_some() => {
            !ledger.log().contains(base.position)
        }
        _ => true,
    }
}

fn take(ledger: &mut Ledger, storage: &mut Storage, piece: Piece) {
    let last = piece.last().index;
    let Piece { prev, mut entries, rows, to, .. } = piece;
    if ledger.takes_entries() {
        // Its log may be ahead of the piece, or differ from it.
        ledger.merge(storage, prev.index, std::mem::take(&mut entries));
        ledger.record(storage, Record::Commit(last));
    } else {
        entries.drain(..(ledger.commit().0 - prev.index.0) as usize);
    }
    ledger.record(storage, Record::Piece { entries, rows, next: to });
}
