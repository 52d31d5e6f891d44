//! A bound on how much of something clients may hold at once.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

/// A body up to this size is bounded well enough by the number of requests.
pub const SMALL_BODY_BYTES: usize = 2048;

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

impl Share {
    pub fn merge(&mut self, mut other: Self) {
        self.amount += std::mem::take(&mut other.amount);
    }

    /// Holds this share for as long as anything refers to the bytes.
    pub fn cover(self, bytes: Vec<u8>) -> Bytes {
        struct Covered {
            bytes: Vec<u8>,
            _share: Share,
        }
        impl AsRef<[u8]> for Covered {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Covered { bytes, _share: self })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.used.fetch_sub(self.amount, Relaxed);
    }
}
