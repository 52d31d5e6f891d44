//! Until when a stream, a copy and one version of a copy are proved the newest. Threads share these.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use roost_types::bugs::Bug;
use roost_types::ids::Version;
use roost_types::time::Instant;

/// The end of a stream's last good proof. Its copies share it, so a proof visits none of them.
#[derive(Clone, Default)]
pub struct StreamProof(Arc<AtomicU64>);

impl StreamProof {
    pub fn until(&self) -> Instant {
        Instant(self.0.load(Acquire))
    }

    pub fn extend(&self, until: Instant) {
        self.0.fetch_max(until.0, Release);
    }
}

/// Until when one copy may be served.
#[derive(Clone, Default)]
pub struct CopyProof {
    own: Instant,
    /// While the copy counts in a stream's digest: that stream's proof, and where it ended when the copy
    /// joined. Only a later end can have come with a digest that had this copy in it.
    stream: Option<(StreamProof, Instant)>,
}

impl CopyProof {
    pub fn until(&self) -> Instant {
        let Some((stream, at_joining)) = &self.stream else { return self.own };
        let until = stream.until();
        let is_covered = until > *at_joining || Bug::ProofFromBeforeJoining.is_planted();
        if is_covered { until.max(self.own) } else { self.own }
    }

    pub fn extend(&mut self, until: Instant) {
        self.own = self.own.max(until);
    }

    pub fn join(&mut self, stream: &StreamProof) {
        self.stream.get_or_insert_with(|| (stream.clone(), stream.until()));
    }

    /// It keeps what the stream has proved so far.
    pub fn leave(&mut self) {
        if !Bug::ProofAfterLeaving.is_planted() {
            *self = Self { own: self.until(), stream: None };
        }
    }
}

/// Until when one version of a copy is proved the newest. Any thread may read it.
///
/// It grows with the copy's proof only while the copy has that version. So it runs out by itself if
/// word of the next version is held up, wherever that happens.
#[derive(Clone, Default)]
pub struct VersionProof(Arc<Mutex<CopyProof>>);

impl VersionProof {
    pub fn fresh_until(&self) -> Instant {
        self.lock().until()
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn lock(&self) -> MutexGuard<'_, CopyProof> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The keeper's end of a [`VersionProof`], which stops growing when this is dropped.
pub struct VersionProver {
    pub version: Version,
    proof: VersionProof,
}

impl VersionProver {
    pub fn new(version: Version) -> Self {
        Self { version, proof: VersionProof::default() }
    }

    /// `of_copy` must be that of a copy which has this version.
    pub fn follow(&self, of_copy: &CopyProof) -> &VersionProof {
        self.proof.lock().clone_from(of_copy);
        &self.proof
    }
}

impl Drop for VersionProver {
    fn drop(&mut self) {
        self.proof.lock().leave();
    }
}
