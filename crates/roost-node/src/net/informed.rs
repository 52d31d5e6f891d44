//! Whether a node that has just started can know which tokens are good.
//!
//! Its configuration came from its disk, which may be an old copy with a key that has since been
//! removed. A removal ends only once every node has it, so any disk that is not old knows of it.
//! Two disks may be old, this one included. So the node trusts its keys once it has all that two
//! peers had, or all that the ledger has.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use roost_core::ids::NodeId;

const PEERS: usize = 2;

#[derive(Default)]
pub struct Informed {
    is_informed: AtomicBool,
    /// How many changes each peer had when it was first met.
    peers: Mutex<BTreeMap<NodeId, usize>>,
}

impl Informed {
    pub fn on_peer(&self, peer: NodeId, changes: usize) {
        if !self.is_informed.load(Ordering::Acquire) {
            self.peers.lock().entry(peer).or_insert(changes);
        }
    }

    pub fn on_ledger_read(&self) {
        self.is_informed.store(true, Ordering::Release);
    }

    /// `changes` counts this node's own. Read the configuration that checks a token after this.
    pub fn is_enough(&self, changes: impl FnOnce() -> usize) -> bool {
        if !self.is_informed.load(Ordering::Acquire) {
            let ours = changes();
            if self.peers.lock().values().filter(|&&theirs| theirs <= ours).count() < PEERS {
                return false;
            }
            self.is_informed.store(true, Ordering::Release);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_with_an_equally_old_disk_is_not_enough() {
        let informed = Informed::default();
        informed.on_peer(NodeId(1), 3);
        informed.on_peer(NodeId(1), 3);
        informed.on_peer(NodeId(2), 4);
        assert!(!informed.is_enough(|| 3));
        assert!(informed.is_enough(|| 4));
    }
}
