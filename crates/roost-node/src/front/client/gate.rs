//! The tokens that a node has checked, and what each caller has used of their share.

use std::hash::BuildHasher;
use std::sync::Arc;

use crossbeam_utils::CachePadded;
use foldhash::HashMap;
use foldhash::fast::RandomState;
use parking_lot::Mutex;

use super::rate::Rates;
use super::token::{Grant, Identity, Tokens};
use crate::hub::client_threads::PerThread;

/// A caller's rate holds over all threads, so callers are spread over this many locks.
const STRIPES: usize = 32;

pub struct Gate {
    pub open: PerThread<Grant>,
    /// A thread remembers the tokens of its own connections, so none waits while another checks one.
    pub tokens: PerThread<Mutex<Tokens>>,
    callers: [CachePadded<Mutex<Rates<Arc<Identity>>>>; STRIPES],
    stripes: RandomState,
    pub tenants: Mutex<Rates<String>>,
    /// By tenant. They have a quota apart, so that they cannot use up that of its users.
    pub tenants_visitors: Mutex<Rates<String>>,
    /// Apart again, since no address has a limit of its own at a route.
    pub routes_visitors: Mutex<Rates<String>>,
    pub joins: Mutex<Rates<()>>,
    pub watches: Mutex<HashMap<Arc<Identity>, usize>>,
}

impl Gate {
    /// The rates among which this caller's is.
    pub fn callers_like(&self, caller: &Identity) -> &Mutex<Rates<Arc<Identity>>> {
        &self.callers[self.stripes.hash_one(caller) as usize % STRIPES]
    }
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            open: PerThread::new(Grant::open),
            tokens: PerThread::default(),
            callers: Default::default(),
            stripes: RandomState::default(),
            tenants: Mutex::default(),
            tenants_visitors: Mutex::default(),
            routes_visitors: Mutex::default(),
            joins: Mutex::default(),
            watches: Mutex::default(),
        }
    }
}
