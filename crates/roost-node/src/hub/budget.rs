//! A bound on how much of something clients may hold at once.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

#[derive(Clone)]
pub struct Budget {
    used: Arc<AtomicUsize>,
    limit: usize,
}

/// Given back when dropped.
pub struct Share {
    used: Arc<AtomicUsize>,
    amount: usize,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        Self { used: Arc::default(), limit }
    }

    pub fn take(&self, amount: usize) -> Option<Share> {
        (self.used() + amount <= self.limit).then(|| self.overdraw(amount))
    }

    /// For what can no longer be refused.
    pub fn overdraw(&self, amount: usize) -> Share {
        self.used.fetch_add(amount, Relaxed);
        Share { used: Arc::clone(&self.used), amount }
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }
}

/// Keeps `guard` for as long as anything refers to the bytes.
pub fn attach(bytes: impl Into<Bytes>, guard: impl Send + 'static) -> Bytes {
    struct Guarded<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Guarded { bytes: bytes.into(), _guard: guard })
}

impl Drop for Share {
    fn drop(&mut self) {
        self.used.fetch_sub(self.amount, Relaxed);
    }
}
