//! The names of a backup's files. They are part of its format, which `docs/operations/continuous-backup.md` gives.

use roost_core::ids::ShardId;

use crate::Stamp;

pub const IDENTITY: &str = "roost-backup.json";
pub const SHARDS: &str = "shards";
pub const CHARTERS: &str = "charters";
pub const ERASED: &str = "erased";
pub const ERASURES: &str = "erasures";
pub const DAMAGED: &str = "damaged";
pub const STORES: &str = "stores";
pub const LAST_CUT: &str = "last-cut";

const MICROS_PER_HOUR: u64 = 3_600_000_000;

/// Whatever else lies among the files, such as an upload that is under way, does not parse.
pub fn numbers<const N: usize>(name: &str) -> Option<[u64; N]> {
    name.split('-').map(|part| part.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// A shard's rows as of `stamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BaseName {
    pub stamp: Stamp,
    /// The number of a charter that its leader had after that stamp.
    pub charter: u64,
    /// Keeps the parts of two tries apart.
    pub nonce: u64,
}

impl BaseName {
    pub fn indexes(shard: ShardId) -> String {
        format!("{SHARDS}/{shard}/bases")
    }

    pub fn all_parts(shard: ShardId) -> String {
        format!("{SHARDS}/{shard}/parts")
    }

    pub fn parse(name: &str) -> Option<Self> {
        let [run, micros, charter, nonce] = numbers(name)?;
        Some(Self { stamp: Stamp { run: run.try_into().ok()?, micros }, charter, nonce })
    }

    fn within(self, folder: &str) -> String {
        let Self { stamp: Stamp { run, micros }, charter, nonce } = self;
        format!("{folder}/{run}-{micros}-{charter}-{nonce}")
    }

    /// It is written last, so a base that has one is whole.
    pub fn index(self, shard: ShardId) -> String {
        self.within(&Self::indexes(shard))
    }

    pub fn parts(self, shard: ShardId) -> String {
        self.within(&Self::all_parts(shard))
    }

    pub fn part(self, shard: ShardId, number: usize) -> String {
        format!("{}/{number}", self.parts(shard))
    }
}

/// A folder of the log files that end in one hour, so that no listing need cover them all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hour {
    pub run: u32,
    number: u64,
}

impl Hour {
    pub fn all(shard: ShardId) -> String {
        format!("{SHARDS}/{shard}/log")
    }

    pub fn of(stamp: Stamp) -> Self {
        Self { run: stamp.run, number: stamp.micros / MICROS_PER_HOUR }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let [run, number] = numbers(name)?;
        Some(Self { run: run.try_into().ok()?, number })
    }

    pub fn folder(self, shard: ShardId) -> String {
        format!("{}/{}-{}", Self::all(shard), self.run, self.number)
    }
}

/// All of a shard's entries after one and through another, which are of the same run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogName {
    pub after: Stamp,
    pub through: Stamp,
    pub charter: u64,
}

impl LogName {
    pub fn parse(Hour { run, .. }: Hour, name: &str) -> Option<Self> {
        let [after, through, charter] = numbers(name)?;
        let [after, through] = [after, through].map(|micros| Stamp { run, micros });
        Some(Self { after, through, charter })
    }

    pub fn file(self, shard: ShardId) -> String {
        let Self { after, through, charter } = self;
        format!("{}/{}-{}-{charter}", Hour::of(through).folder(shard), after.micros, through.micros)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CharterName {
    pub number: u64,
    /// How many are in use, so that a reader need open only the charters that add some.
    pub shards: u64,
}

impl CharterName {
    pub fn parse(name: &str) -> Option<Self> {
        numbers(name).map(|[number, shards]| Self { number, shards })
    }

    pub fn file(self) -> String {
        format!("{CHARTERS}/{}-{}", self.number, self.shards)
    }
}
