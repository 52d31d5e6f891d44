//! What lies beneath a hot object's staged rows, for the keys that its calls read again and again.
//!
//! Each call reads the same few settings, which seldom change and often do not exist. Such a read would
//! search every layer, and the filter of each run in the store. A leader changes a space only by staging, so
//! an answer holds until its own key is staged.

use bytes::Bytes;
use parking_lot::Mutex;
use roost_types::bugs::Bug;

use super::cow_map::SoughtKey;

const PLACES: usize = 64;
const MAX_ROW_BYTES: usize = 512;

pub(super) struct RepeatedReads(Mutex<[RepeatPlace; PLACES]>);

#[derive(Default)]
struct RepeatPlace {
    /// The hash of the last unknown key that was read here. A key is kept only if it comes twice in a row.
    candidate: u64,
    known: Option<Box<KnownRow>>,
}

struct KnownRow {
    hash: u64,
    key: Box<[u8]>,
    value: Option<Bytes>,
}

impl KnownRow {
    #[inline]
    fn is_of(&self, key: &SoughtKey<'_>) -> bool {
        self.hash == key.hash() && *self.key == *key.key
    }
}

impl Default for RepeatedReads {
    fn default() -> Self {
        Self(Mutex::new(std::array::from_fn(|_| RepeatPlace::default())))
    }
}

impl Clone for RepeatedReads {
    /// A layer is cloned to be edited, so what views of the old one find must not reach the new one.
    fn clone(&self) -> Self {
        Self::default()
    }
}

pub(super) enum Repeat {
    /// The key was not read lately, so its answer is not worth noting.
    First,
    Unknown,
    Known(Option<Bytes>),
}

impl RepeatedReads {
    #[inline]
    pub fn get(&self, key: &SoughtKey<'_>) -> Repeat {
        let RepeatPlace { candidate, known } = &mut self.0.lock()[place_of(key)];
        match known.as_ref().filter(|it| it.is_of(key)) {
            Some(known) => Repeat::Known(known.value.clone()),
            None if std::mem::replace(candidate, key.hash()) == key.hash() => Repeat::Unknown,
            None => Repeat::First,
        }
    }

    pub fn note(&self, key: &SoughtKey<'_>, value: Option<&Bytes>) {
        if key.key.len() + value.map_or(0, Bytes::len) <= MAX_ROW_BYTES {
            let row = KnownRow { hash: key.hash(), key: key.key.into(), value: value.cloned() };
            self.0.lock()[place_of(key)].known = Some(Box::new(row));
        }
    }

    #[inline]
    pub fn forget(&mut self, key: &SoughtKey<'_>) {
        if !Bug::StaleRepeatedRead.is_planted() {
            self.0.get_mut()[place_of(key)].known.take_if(|it| it.is_of(key));
        }
    }
}

#[inline]
fn place_of(key: &SoughtKey<'_>) -> usize {
    key.hash() as usize % PLACES
}
