//! Groups an object's idempotency keys by when they expire, so that a group goes in one edit.
//!
//! No key outlasts its generation. A generation takes keys for one lifetime and keeps them for
//! another, so a key is kept for at most twice its lifetime, and an object that is written all the
//! time has two generations for each lifetime that its methods set.

use std::time::Duration;

use bytes::Bytes;
use roost_storage::with_joined;
use roost_types::ids::LogIndex;
use roost_types::time::Timestamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::layout::{KEY, KEY_GENERATION};

/// Whatever a method says and whatever the wall clocks do, a key is kept at least this long.
pub const MIN_LIFETIME: Duration = Duration::from_secs(15 * 60);

/// Covers the difference between two owners' clocks.
pub const MARGIN: Duration = Duration::from_secs(60);

/// A new key is looked for in each. Only wrong clocks come to this.
const MAX_GENERATIONS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationId(u8);

impl GenerationId {
    /// The keys of disk formats 1 and 2. It takes no new ones, and each has its own expiry.
    pub const LEGACY: Self = Self(0);

    /// With an empty name, the prefix of all its rows.
    pub fn row(self, name: &[u8]) -> Bytes {
        self.with_row(name, Bytes::copy_from_slice)
    }

    /// Takes no allocation.
    #[inline]
    pub fn with_row<T>(self, name: &[u8], read: impl FnOnce(&[u8]) -> T) -> T {
        const { assert!(KEY_GENERATION.len() == 1) };
        match self {
            Self::LEGACY => with_joined(KEY, name, read),
            Self(id) => with_joined(&[KEY_GENERATION[0], id], name, read),
        }
    }

    /// The generation and the name of a row, unless it is a legacy key's or no key's.
    pub fn of_row(row: &[u8]) -> Option<(Self, &[u8])> {
        let (&id, name) = row.strip_prefix(KEY_GENERATION)?.split_first()?;
        Some((Self(id), name))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct KeyGeneration {
    id: GenerationId,
    /// No earlier than any of its keys, and never falls. For legacy keys, when to look at them.
    expires: Timestamp,
    /// It takes keys that expire up to then.
    limit: Timestamp,
    /// What its shard had committed when its last key came. Any later entry is younger than its
    /// keys.
    committed: LogIndex,
    /// How old its keys were then at least, by the monotonic clocks of the shards that they came from.
    #[serde(skip)]
    aged: Duration,
}

impl KeyGeneration {
    fn is_closed(&self) -> bool {
        self.limit == Timestamp::default()
    }
}

/// Oldest first, and no id twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Generations(Vec<KeyGeneration>);

impl Generations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Newest first.
    pub fn ids(&self) -> impl Iterator<Item = GenerationId> {
        self.0.iter().rev().map(|generation| generation.id)
    }

    pub fn expiry_of(&self, id: GenerationId) -> Option<Timestamp> {
        self.0.iter().find(|it| it.id == id).map(|it| it.expires)
    }

    pub fn committed_before(&self, id: GenerationId) -> Option<LogIndex> {
        self.0.iter().find(|it| it.id == id).map(|it| it.committed)
    }

    pub fn age_at_arrival(&self, id: GenerationId) -> Duration {
        self.0.iter().find(|it| it.id == id).map_or(Duration::ZERO, |it| it.aged)
    }

    pub fn first_to_expire(&self) -> Option<(GenerationId, Timestamp)> {
        self.0.iter().map(|it| (it.id, it.expires)).min_by_key(|&(_, expires)| expires)
    }

    /// The generation for a key that must be kept for `lifetime` from `now`.
    pub fn admit(
        &mut self,
        now: Timestamp,
        lifetime: Duration,
        committed: LogIndex,
    ) -> GenerationId {
        let expires = now + lifetime;
        let limit = expires + lifetime;
        let fits = |it: &KeyGeneration| (expires..=limit).contains(&it.limit);
        let position = self.0.iter().position(fits).unwrap_or_else(|| {
            if self.0.len() < MAX_GENERATIONS || self.0.iter().all(KeyGeneration::is_closed) {
                let (id, aged) = (self.unused_id(), Duration::ZERO);
                self.0.push(KeyGeneration { id, expires, limit, committed, aged });
            }
            self.0.len() - 1
        });
        let generation = &mut self.0[position];
        assert_ne!(generation.id, GenerationId::LEGACY, "legacy keys are the oldest generation");
        generation.expires = generation.expires.max(expires);
        (generation.committed, generation.aged) = (committed, Duration::ZERO);
        generation.id
    }

    /// Keeps later keys apart from all that there are now, so that they can be dropped alone.
    pub fn close(&mut self) {
        self.0.iter_mut().for_each(|it| it.limit = Timestamp::default());
    }

    /// Those that were begun since [`Self::close`].
    pub fn open_ids(&self) -> impl Iterator<Item = GenerationId> {
        self.0.iter().filter(|it| !it.is_closed()).map(|it| it.id)
    }

    /// Takes a key into a generation that lasts long enough for it already.
    pub fn readmit(&mut self, id: GenerationId, committed: LogIndex) {
        for it in self.0.iter_mut().filter(|it| it.id == id) {
            (it.committed, it.aged) = (committed, Duration::ZERO);
        }
    }

    /// Keeps the generation until `at`, or longer.
    pub fn postpone(&mut self, id: GenerationId, at: Timestamp) {
        self.0.iter_mut().filter(|it| it.id == id).for_each(|it| it.expires = it.expires.max(at));
    }

    /// For keys that leave their shard. `age_after` is how old some entry after an index is known to be.
    pub fn on_departure(&mut self, age_after: impl Fn(LogIndex) -> Duration) {
        for it in &mut self.0 {
            it.aged = MIN_LIFETIME.min(it.aged + age_after(it.committed));
        }
    }

    /// For keys from another shard, whose log says nothing of their age here.
    pub fn on_arrival(&mut self, now: Timestamp, committed: LogIndex) {
        for it in &mut self.0 {
            let least = now + MIN_LIFETIME.saturating_sub(it.aged);
            (it.expires, it.committed) = (it.expires.max(least), committed);
        }
    }

    pub fn remove(&mut self, id: GenerationId) {
        self.0.retain(|it| it.id != id);
    }

    /// Ids go round, so that the store has long been rid of a prefix's rows when it is used again.
    fn unused_id(&self) -> GenerationId {
        let newest = self.ids().next().unwrap_or(GenerationId::LEGACY).0;
        let mut ids = (newest..=u8::MAX).skip(1).chain(1..=newest).map(GenerationId);
        ids.find(|&id| self.expiry_of(id).is_none()).expect("there are few generations")
    }
}

/// Disk formats 1 and 2 had an `Option<Timestamp>` here, which is encoded as the first two are.
#[derive(Serialize, Deserialize)]
enum Stored<G> {
    None,
    Legacy(Timestamp),
    Generations(G),
    /// With the age of each. From wire version 7 on.
    Aged(G, Vec<Duration>),
}

impl Serialize for Generations {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = if self.is_empty() {
            Stored::None
        } else if self.0.iter().all(|it| it.aged.is_zero()) {
            Stored::Generations(&self.0)
        } else {
            Stored::Aged(&self.0, self.0.iter().map(|it| it.aged).collect())
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Generations {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match Stored::<Vec<_>>::deserialize(deserializer)? {
            Stored::None => Vec::new(),
            Stored::Legacy(expires) => {
                let (limit, committed, aged) = Default::default();
                vec![KeyGeneration { id: GenerationId::LEGACY, expires, limit, committed, aged }]
            }
            Stored::Generations(generations) => generations,
            Stored::Aged(generations, ages) => generations
                .into_iter()
                .zip(ages)
                .map(|(it, aged)| KeyGeneration { aged, ..it })
                .collect(),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use roost_types::codec;

    const START: Timestamp = Timestamp(1_800_000_000_000);
    const SHORT: Duration = Duration::from_mins(16);
    const LONG: Duration = Duration::from_hours(24);

    /// Adds a key a minute for each lifetime, for three days. Returns the most generations at once.
    fn check_lifetimes(lifetimes: &[Duration]) -> usize {
        let (mut generations, mut most) = (Generations::default(), 0);
        let mut keys: Vec<(GenerationId, Timestamp, Duration)> = Vec::new();
        for now in (0..5_000).map(|minute| START + Duration::from_mins(minute)) {
            while let Some((id, _)) = generations.first_to_expire().filter(|(_, at)| *at <= now) {
                generations.remove(id);
                for (_, born, lifetime) in keys.extract_if(.., |(of, ..)| *of == id) {
                    assert!((lifetime..=2 * lifetime).contains(&now.since(born)));
                }
            }
            keys.extend(
                lifetimes.iter().map(|&it| (generations.admit(now, it, LogIndex(0)), now, it)),
            );
            most = most.max(generations.0.len());
        }
        most
    }

    #[test]
    fn a_key_is_kept_for_its_lifetime_and_at_most_twice_that() {
        assert_eq!(check_lifetimes(&[SHORT]), 2);
        assert_eq!(check_lifetimes(&[SHORT, LONG]), 4);
    }

    #[test]
    fn generations_that_nobody_drops_stay_few_and_outlast_their_keys() {
        let mut generations = Generations::default();
        for now in (0..100).map(|hour| START + Duration::from_hours(hour)) {
            let id = generations.admit(now, SHORT, LogIndex(0));
            assert!(generations.expiry_of(id) >= Some(now + SHORT));
        }
        assert_eq!(generations.0.len(), MAX_GENERATIONS);
    }

    #[test]
    fn ages_add_up_over_moves_and_a_new_key_is_as_young_as_it_is() {
        let (mut generations, stay) = (Generations::default(), Duration::from_mins(4));
        let id = generations.admit(START, SHORT, LogIndex(0));
        for _ in 0..2 {
            generations.on_departure(|_| stay);
            generations = codec::decode(&codec::encode(&generations)).unwrap();
            generations.on_arrival(START, LogIndex(0));
        }
        assert_eq!(generations.age_at_arrival(id), 2 * stay);
        let mut readmitted = generations.clone();
        readmitted.readmit(id, LogIndex(0));
        assert_eq!(generations.admit(START, SHORT, LogIndex(0)), id);
        assert!([generations, readmitted].iter().all(|it| it.age_at_arrival(id).is_zero()));
    }

    #[test]
    fn the_sweep_time_of_an_older_format_reads_as_a_generation_that_takes_no_keys() {
        let read = |old: Option<Timestamp>| codec::decode::<Generations>(&codec::encode(&old));
        assert!(read(None).unwrap().is_empty());
        let mut generations = read(Some(START + SHORT)).unwrap();
        assert_eq!(generations.first_to_expire(), Some((GenerationId::LEGACY, START + SHORT)));
        assert_ne!(generations.admit(START, SHORT, LogIndex(0)), GenerationId::LEGACY);
        assert_eq!(codec::decode(&codec::encode(&generations)), Ok(generations));
    }
}
