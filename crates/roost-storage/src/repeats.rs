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
    /// The hash of the last key that was noted here. A key is kept only if it comes twice in a row.
    candidate: u64,
    known: Option<Box<KnownRow>>,
}

struct KnownRow {
    key: Box<[u8]>,
    value: Option<Bytes>,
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

impl RepeatedReads {
    /// `None` if the answer is not known.
    #[inline]
    pub fn get(&self, key: &SoughtKey<'_>) -> Option<Option<Bytes>> {
        let places = self.0.lock();
        let known = places[place_of(key)].known.as_ref().filter(|it| *it.key == *key.key)?;
        Some(known.value.clone())
    }

    pub fn note(&self, key: &SoughtKey<'_>, value: Option<&Bytes>) {
        let RepeatPlace { candidate, known } = &mut self.0.lock()[place_of(key)];
        let is_small = key.key.len() + value.map_or(0, Bytes::len) <= MAX_ROW_BYTES;
        if std::mem::replace(candidate, key.hash()) == key.hash() && is_small {
            *known = Some(Box::new(KnownRow { key: key.key.into(), value: value.cloned() }));
        }
    }

    #[inline]
    pub fn forget(&mut self, key: &SoughtKey<'_>) {
        if !Bug::StaleRepeatedRead.is_planted() {
            self.0.get_mut()[place_of(key)].known.take_if(|it| *it.key == *key.key);
        }
    }
}

#[inline]
fn place_of(key: &SoughtKey<'_>) -> usize {
    key.hash() as usize % PLACES
}
