//! The neighbours that a limping gateway has lately named in its answers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// Longer than the time between two probes of the gateway, each of which names them again.
const LASTS: Duration = Duration::from_secs(4);

pub(crate) struct Elsewhere {
    /// Spares other calls the lock.
    is_named: AtomicBool,
    /// Their URLs, with a space between each two, and when they were named.
    named: Mutex<(String, Instant)>,
    /// Chooses among them, so that clients spread out and each keeps to one.
    lot: usize,
}

impl Default for Elsewhere {
    fn default() -> Self {
        let named = Mutex::new((String::new(), Instant::now()));
        Self { is_named: AtomicBool::new(false), named, lot: fastrand::usize(..) }
    }
}

impl Elsewhere {
    pub fn hear(&self, urls: Option<&str>) {
        if let Some(urls) = urls {
            let mut named = self.named();
            *named = (urls.to_owned(), Instant::now());
            self.is_named.store(true, Relaxed);
        }
    }

    /// One of those that `find` knows.
    pub fn choose<T: Copy>(&self, find: impl FnMut(&str) -> Option<T>) -> Option<T> {
        self.is_named.load(Relaxed).then_some(())?;
        let (urls, at) = &*self.named();
        if at.elapsed() >= LASTS {
            self.is_named.store(false, Relaxed);
            return None;
        }
        let known = Vec::from_iter(urls.split(' ').filter_map(find));
        Some(known[self.lot.checked_rem(known.len())?])
    }

    fn named(&self) -> MutexGuard<'_, (String, Instant)> {
        self.named.lock().expect("nothing panics under this lock")
    }
}
