//! What lies beneath a hot object's staged rows, for the keys that its calls read again and again.
//!
//! Each call reads the same few settings, which seldom change and often do not exist. Such a read would
//! search every layer, and the filter of each run in the store. A leader changes a space only by staging, so
//! an answer holds until its own key is staged.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use roost_types::bugs::Bug;

use super::cow_map::SoughtKey;

const PLACES: usize = 64;
const MAX_ROW_BYTES: usize = 512;

/// A read takes no lock. Views only fill empty places, and only a change to the layer empties one.
pub(super) struct RepeatedReads([RepeatPlace; PLACES]);

#[derive(Default)]
struct RepeatPlace {
    /// The hash of the last unknown key that was read here. A key is kept only if it comes twice in a row.
    candidate: AtomicU64,
    /// Another key has done so since.
    is_wanted: AtomicBool,
    known: OnceLock<Box<KnownRow>>,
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
        Self(std::array::from_fn(|_| RepeatPlace::default()))
    }
}

impl Clone for RepeatedReads {
    /// A layer is cloned to be edited, so what views of the old one find must not reach the new one.
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl RepeatedReads {
    #[inline]
    pub fn get(&self, key: &SoughtKey<'_>) -> Option<&Option<Bytes>> {
        self.0[place_of(key)].known.get().filter(|it| it.is_of(key)).map(|it| &it.value)
    }

    /// The key has been looked for beneath the staged rows.
    #[inline]
    pub fn note(&self, key: &SoughtKey<'_>, value: Option<&Bytes>) {
        let RepeatPlace { candidate, is_wanted, known } = &self.0[place_of(key)];
        if candidate.load(Relaxed) != key.hash() {
            candidate.store(key.hash(), Relaxed);
        } else if known.get().is_some() {
            is_wanted.store(true, Relaxed);
        } else if key.key.len() + value.map_or(0, Bytes::len) <= MAX_ROW_BYTES {
            let row = KnownRow { hash: key.hash(), key: key.key.into(), value: value.cloned() };
            _ = known.set(Box::new(row));
        }
    }

    #[inline]
    pub fn forget(&mut self, key: &SoughtKey<'_>) {
        if self.get(key).is_some() && !Bug::StaleRepeatedRead.is_planted() {
            self.0[place_of(key)].known.take();
        }
    }

    /// Empties the places that other keys want.
    pub fn make_room(&mut self) {
        for RepeatPlace { is_wanted, known, .. } in &mut self.0 {
            if std::mem::take(is_wanted.get_mut()) {
                known.take();
            }
        }
    }
}

#[inline]
fn place_of(key: &SoughtKey<'_>) -> usize {
    key.hash() as usize % PLACES
}
