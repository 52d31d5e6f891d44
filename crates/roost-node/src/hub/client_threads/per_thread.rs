//! State of which each client thread has a copy, so that no request writes where another thread does.
//!
//! A cache line that several cores write costs each of them about as much as a hundred instructions
//! for each write, and a request would touch a dozen such lines.

use crossbeam_utils::CachePadded;
use roost_config::MAX_CLIENT_THREADS;

use super::this_thread;

/// All threads that are not client threads share the last copy, so a copy must still be `Sync`.
pub struct PerThread<T>([CachePadded<T>; MAX_CLIENT_THREADS + 1]);

impl<T> PerThread<T> {
    pub fn new(mut make: impl FnMut() -> T) -> Self {
        Self(std::array::from_fn(|_| make().into()))
    }

    /// The calling thread's.
    pub fn here(&self) -> &T {
        &self.0[this_thread().unwrap_or(MAX_CLIENT_THREADS)]
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|copy| &**copy)
    }
}

impl<T: Default> Default for PerThread<T> {
    fn default() -> Self {
        Self::new(T::default)
    }
}
