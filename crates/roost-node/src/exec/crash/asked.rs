//! Tells a thread that crashes for whom this node, as a gateway, has made the call.
//!
//! A gateway that restarts at once cannot say so afterwards. A signal handler can take no lock, so this
//! is a fixed table, in which a later call may take an earlier one's place. That one then names nobody.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::exec::blocks::Work;

const PLACES: usize = 1 << 14;

static TABLE: [Place; PLACES] =
    [const { Place { asker: AtomicU64::new(0), check: AtomicU64::new(0) } }; PLACES];

struct Place {
    asker: AtomicU64,
    /// The call's digest and the asker's together, so that halves of two entries match nothing.
    check: AtomicU64,
}

/// The asker is named until this is dropped.
pub struct Asked {
    call: u64,
    pub asker: u64,
}

impl Asked {
    pub fn by(asker: u64, work: &dyn Work) -> Self {
        let call = digest_of(work);
        place_of(call).asker.store(asker, Relaxed);
        place_of(call).check.store(call ^ asker, Relaxed);
        Self { call, asker }
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        _ = place_of(self.call).check.compare_exchange(self.call ^ self.asker, 0, Relaxed, Relaxed);
    }
}

/// A signal handler may call this.
pub(super) fn asker_of(work: &dyn Work) -> Option<u64> {
    let call = digest_of(work);
    let asker = place_of(call).asker.load(Relaxed);
    (place_of(call).check.load(Relaxed) == call ^ asker).then_some(asker)
}

fn place_of(call: u64) -> &'static Place {
    &TABLE[call as usize % PLACES]
}

fn digest_of(work: &dyn Work) -> u64 {
    let ([first, second, third], mut digest) = (work.handler(), work.digest_of_arguments());
    for name in [first, second, third, work.tenant(), work.id()] {
        digest = xxh3_64_with_seed(name.as_bytes(), digest);
    }
    digest
}
