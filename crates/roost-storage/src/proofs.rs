//! Until when a shard's committed rows are proved recent enough for a snapshot read.
//!
//! A proof says that the shard's state as of some entry, or any later one, may be served until some
//! moment. It is kept under the same lock as the rows, so a reader gets the rows, their entry and
//! the end of their proof as they stood together.

use roost_types::ids::{LogIndex, SiteId};
use roost_types::time::Instant;

use super::SpaceView;

#[derive(Clone, Copy)]
pub struct RowsProof {
    pub index: LogIndex,
    pub until: Instant,
    /// The site that led the shard then, if that is known.
    pub leader: Option<SiteId>,
}

/// One space of a whole, confirmed member's committed rows.
pub struct ProvedRows {
    pub rows: SpaceView,
    /// It may be in the past.
    pub until: Instant,
    pub leader: Option<SiteId>,
}

#[derive(Default)]
pub(super) struct ShardProofs {
    /// With their backlog, the rows are as of this entry. `None` while they are not whole, or may not be trusted.
    pub applied: Option<LogIndex>,
    /// An older one serves while the newest one's entry has yet to be applied.
    proofs: Vec<RowsProof>,
}

impl ShardProofs {
    pub fn add(&mut self, now: Instant, proof: RowsProof) {
        let outlasted = |old: &RowsProof| old.until <= proof.until;
        let is_applied = Some(proof.index) <= self.applied;
        self.proofs.retain(|old| now < old.until && !(is_applied && outlasted(old)));
        self.proofs.push(proof);
    }

    /// The one that lasts longest, of those that cover the rows.
    pub fn best(&self) -> Option<RowsProof> {
        let covering = self.proofs.iter().filter(|proof| Some(proof.index) <= self.applied);
        covering.max_by_key(|proof| proof.until).copied()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use roost_api::runtime::Rows;
    use roost_types::ids::ShardId;

    use super::*;
    use crate::{MemoryDisk, Patch, Space, Storage, WriteSet};

    const SHARD: ShardId = ShardId(1);
    const SPACE: Space = Space(Bytes::from_static(b"s"));

    fn open() -> Storage {
        Storage::open(&mut fastrand::Rng::with_seed(1), MemoryDisk::default().open()).unwrap().0
    }

    /// Entry `n` writes `n`, and its proof ends at `n`.
    fn prove(storage: &Storage, n: u64) {
        let proof = RowsProof { index: LogIndex(n), until: Instant(n), leader: None };
        storage.prove(SHARD, Instant(0), proof);
    }

    fn apply(storage: &Storage, n: u64) {
        let patch = Patch::default().put(Bytes::from_static(b"n"), n.to_be_bytes().to_vec());
        storage.apply(SHARD, LogIndex(n), &WriteSet::of([(&SPACE, &patch)]));
    }

    /// The row, and the end of its proof.
    fn read(storage: &Storage) -> Option<(u64, u64)> {
        let ProvedRows { rows, until, .. } = storage.proved(SHARD, &SPACE)?;
        let row = rows.get(b"n").expect("proved rows are whole");
        Some((u64::from_be_bytes(row[..].try_into().unwrap()), until.0))
    }

    #[test]
    fn a_proof_counts_once_its_entry_is_applied_and_until_the_rows_are_cleared() {
        let storage = open();
        apply(&storage, 1);
        prove(&storage, 1);
        assert_eq!(read(&storage), None, "the member is not confirmed");
        storage.set_applied(SHARD, Some(LogIndex(1)));
        prove(&storage, 2);
        assert_eq!(read(&storage), Some((1, 1)));
        apply(&storage, 2);
        assert_eq!(read(&storage), Some((2, 2)));
        storage.clear_shard(SHARD);
        prove(&storage, 3);
        apply(&storage, 3);
        assert_eq!(read(&storage), None, "it may have only part of a copy");
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "the test is of real threads")]
    fn a_reader_on_another_thread_never_gets_a_proof_with_rows_from_before_it() {
        let storage = open();
        let writer = storage.clone();
        let writing = std::thread::spawn(move || {
            for n in 1..20_000 {
                prove(&writer, n);
                if n % 10 == 0 {
                    writer.clear_shard(SHARD);
                }
                apply(&writer, n);
                writer.set_applied(SHARD, Some(LogIndex(n)));
            }
        });
        while !writing.is_finished() {
            assert!(read(&storage).is_none_or(|(row, proved)| row >= proved));
        }
        writing.join().unwrap();
    }
}
