//! A bounded table from an object's hash to the shard that last had it, at 8 to 9 bytes a hint.
//!
//! It keeps 42 bits of each hash. A collision is one more wrong hint.

use std::num::NonZeroU8;

use roost_types::ids::{MoveNumber, ShardId};

/// Each is a sorted vector, short enough that an insertion takes a few microseconds at worst.
pub const BUCKETS: usize = 1024;
/// So the table holds 8.4 million hints in 64 MiB.
const BUCKET_HINTS: usize = 8192;
/// Far objects leave room for a million near ones, whose requests have no time for a detour.
const BUCKET_FAR_HINTS: usize = BUCKET_HINTS / 8 * 7;

/// News of an object is not overtaken by that of more moves than this.
const MAX_MOVES_OVERTAKEN: u16 = 16;

#[derive(Default)]
pub struct Table {
    /// Empty until the first hint comes.
    buckets: Vec<Vec<(u32, Hint)>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint {
    shard: u16,
    /// Modulo 255. A page does not say it.
    move_number: Option<NonZeroU8>,
    /// The fetch of its shard's list that it belongs to.
    pub round: u8,
}

impl Hint {
    /// `None` for a shard whose id does not fit. Its objects are found through their registrars.
    pub fn new(shard: ShardId, move_number: Option<MoveNumber>, round: u8) -> Option<Self> {
        let move_number = move_number.and_then(|it| NonZeroU8::new((it.0 % 255) as u8 + 1));
        Some(Self { shard: shard.0.try_into().ok()?, move_number, round })
    }

    pub fn shard(self) -> ShardId {
        ShardId(self.shard.into())
    }

    fn is_behind(self, other: Self) -> bool {
        self.move_number.zip(other.move_number).is_some_and(|(own, other)| {
            let moves = (u16::from(other.get()) + 255 - u16::from(own.get())) % 255;
            (1..=MAX_MOVES_OVERTAKEN).contains(&moves)
        })
    }
}

impl Table {
    pub fn get(&self, hash: u64) -> Option<Hint> {
        let bucket = self.buckets.get(bucket_of(hash))?;
        position(bucket, hash).ok().map(|at| bucket[at].1)
    }

    /// Returns false if it has news of a later move. A full table takes no further objects.
    pub fn insert(&mut self, hash: u64, hint: Hint, is_near: bool) -> bool {
        self.buckets.resize_with(BUCKETS, Vec::new);
        let bucket = &mut self.buckets[bucket_of(hash)];
        match position(bucket, hash).map(|at| (at, bucket[at].1)) {
            Ok((_, known)) if hint.is_behind(known) => return false,
            Ok((at, known)) => {
                let kept = known.move_number.filter(|_| known.shard == hint.shard);
                bucket[at].1 = Hint { move_number: hint.move_number.or(kept), ..hint };
            }
            Err(at) if bucket.len() < if is_near { BUCKET_HINTS } else { BUCKET_FAR_HINTS } => {
                if bucket.len() == bucket.capacity() {
                    // Doubling would leave a third of the memory unused.
                    bucket.reserve_exact((bucket.len() / 8 + 4).min(BUCKET_HINTS - bucket.len()));
                }
                bucket.insert(at, (hash as u32, hint));
            }
            Err(_) => {}
        }
        true
    }

    /// Unless the object is known to be elsewhere by now.
    pub fn remove(&mut self, hash: u64, shard: ShardId) {
        if let Some(bucket) = self.buckets.get_mut(bucket_of(hash))
            && let Ok(at) = position(bucket, hash)
            && bucket[at].1.shard() == shard
        {
            bucket.remove(at);
        }
    }

    pub fn prune(&mut self, bucket: usize, keeps: impl Fn(Hint) -> bool) {
        if let Some(bucket) = self.buckets.get_mut(bucket) {
            bucket.retain(|&(_, hint)| keeps(hint));
            bucket.shrink_to(bucket.len() + bucket.len() / 8);
        }
    }

    pub fn hints(&self) -> usize {
        self.buckets.iter().map(Vec::len).sum()
    }
}

fn bucket_of(hash: u64) -> usize {
    (hash >> (u64::BITS - BUCKETS.ilog2())) as usize
}

/// As a binary search, which would miss the cache at each step. Hashes spread evenly, so a key is
/// within a few cache lines of where its size puts it.
fn position(bucket: &[(u32, Hint)], hash: u64) -> Result<usize, usize> {
    let key = hash as u32;
    let (before, after) = bucket.split_at(((bucket.len() as u64 * u64::from(key)) >> 32) as usize);
    let too_far = before.iter().rev().take_while(|it| it.0 >= key).count();
    let at = before.len() - too_far + after.iter().take_while(|it| it.0 < key).count();
    if bucket.get(at).is_some_and(|it| it.0 == key) { Ok(at) } else { Err(at) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(shard: u32, move_number: u64) -> Hint {
        Hint::new(ShardId(shard), Some(MoveNumber(move_number)), 0).unwrap()
    }

    #[test]
    fn late_news_of_an_earlier_move_changes_nothing() {
        for first in [1, 254, 509] {
            let mut table = Table::default();
            assert!(table.insert(7, at(2, first + 1), true));
            table.insert(7, Hint::new(ShardId(2), None, 0).unwrap(), true);
            assert!(!table.insert(7, at(1, first), false));
            table.remove(7, ShardId(1));
            assert_eq!(table.get(7), Some(at(2, first + 1)));
            table.remove(7, ShardId(2));
            assert_eq!(table.get(7), None);
        }
    }

    #[test]
    fn a_position_is_that_of_a_binary_search_however_the_keys_lie() {
        let mut random = fastrand::Rng::with_seed(1);
        for keys in [0..=u32::MAX, 0..=400, u32::MAX - 400..=u32::MAX] {
            let mut bucket = Vec::<(u32, Hint)>::new();
            for key in (0..500).map(|_| random.u32(keys.clone())) {
                let found = bucket.binary_search_by_key(&key, |it| it.0);
                assert_eq!(position(&bucket, key.into()), found);
                if let Err(place) = found {
                    bucket.insert(place, (key, at(1, 1)));
                }
            }
        }
    }

    #[test]
    fn it_stays_within_64_mib_and_far_objects_leave_room_for_near_ones() {
        let mut table = Table::default();
        (0..20_000).for_each(|hash| _ = table.insert(hash, at(1, 1), false));
        assert_eq!(table.hints(), BUCKET_FAR_HINTS);
        (20_000..40_000).for_each(|hash| _ = table.insert(hash, at(2, 1), true));
        assert_eq!(table.get(20_000), Some(at(2, 1)));
        assert_eq!(table.buckets[0].capacity() * size_of::<(u32, Hint)>() * BUCKETS, 64 << 20);
    }
}
