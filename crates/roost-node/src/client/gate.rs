//! The tokens that a node has checked, and what each caller has used of their share.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::informed::Informed;
use super::rate::Rates;
use super::token::{Grant, Identity, Tokens};

pub struct Gate {
    pub open: Grant,
    pub informed: Informed,
    pub tokens: Mutex<Tokens>,
    pub callers: Mutex<Rates<Arc<Identity>>>,
    pub tenants: Mutex<Rates<String>>,
    pub joins: Mutex<Rates<()>>,
    pub watches: Mutex<HashMap<Arc<Identity>, usize>>,
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            open: Grant::open(),
            informed: Informed::default(),
            tokens: Mutex::default(),
            callers: Mutex::default(),
            tenants: Mutex::default(),
            joins: Mutex::default(),
            watches: Mutex::default(),
        }
    }
}
