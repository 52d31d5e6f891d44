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
        let Role::Following(following) = &mut self.role else { return };
        let (ledger, last) = (&mut self.ledger, piece.last());
        if let Some(base) = piece.base.take().filter(|base| must_start_from(ledger, base)) {
            // The base was committed without this member, so three others hold all that it drops.
            following.verified = base.position.index;
            ledger.record(&mut host.storage, Record::Reset { base, holding: Holding::Partial });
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
    let Piece { prev, mut entries, rows, to, .. } = piece;
    entries.drain(..(ledger.commit().0 - prev.index.0) as usize);
    ledger.record(storage, Record::Piece { entries, rows, next: to });
}
