//! Keeps the emulated faults through a restart or a pause of this node.

use std::fs::File;
use std::io::{self, Write};
use std::time::Duration;

use parking_lot::Mutex;
use roost_config::Mode;
use roost_core::cluster::MEMBERS;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use super::handshake;
use crate::net::Net;
use crate::net::faults::{Faults, FaultsInForce};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Blocks. The file is not synced: after a power cut a node hears the faults from its peers.
///
/// It is written over, and never cut short or replaced. Freeing its blocks on hundreds of nodes at
/// once would stall their one disk, and so spoil the very run that changes the faults.
pub fn save_faults(node: &Net) -> io::Result<()> {
    // Taking turns makes the last to be written the latest.
    static SAVING: Mutex<()> = Mutex::new(());
    let _turn = SAVING.lock();
    let text = serde_json::to_vec(&node.faults.lock().faults)?;
    let mut options = File::options();
    let mut file = options.write(true).create(true).open(node.folder().faults_path())?;
    let blanks = file.metadata()?.len().saturating_sub(text.len() as u64);
    file.write_all(&[text, vec![b' '; blanks as usize]].concat())
}

/// `roost fault` cannot call a node that is paused or still starting. Under `roost dev` it leaves the
/// change in the node's folder, and on a test bed only the node's peers have it.
pub async fn take_up_missed_faults(node: Net) -> io::Result<()> {
    let mut resumed = signal(SignalKind::from_raw(Signal::CONT.as_raw()))?;
    let is_dev = node.folder().config().mode == Mode::Dev;
    loop {
        let has_resumed = timeout(LOOK_EVERY, resumed.recv()).await.is_ok();
        node.faults.lock().told &= !has_resumed;
        if node.faults.lock().told {
            continue;
        }
        match is_dev {
            true => node.with_files(reload_from_folder).await,
            false => ask_neighbours(&node, has_resumed),
        }
    }
}

fn reload_from_folder(node: &Net) {
    let Ok(saved) = FaultsInForce::load(&node.folder().faults_path()) else { return };
    let mut in_force = node.faults.lock();
    if saved.set_at > in_force.set_at {
        (in_force.faults, in_force.set_at) = (saved.faults, saved.set_at);
        node.on_faults();
    }
}

/// Only a new connection brings a peer's faults. Unless the node `has_resumed`, it asks only
/// across a partition, where a new connection disturbs nothing.
fn ask_neighbours(node: &Net, has_resumed: bool) {
    let (map, me) = (node.map(), node.me());
    let partition = node.faults.lock().faults.partition.clone();
    if !has_resumed && partition.as_ref().is_none_or(|it| it.from.is_empty()) {
        return;
    }
    let faults = Faults { partition, ..Faults::default() };
    let is_asked = |&peer: &_| {
        let path = faults.path(&map, me, peer);
        has_resumed || path.loses_sent || path.loses_received
    };
    for neighbour in map.candidates(me).skip(1).filter(is_asked).take(MEMBERS - 1) {
        let link = (node.side_of(&map, neighbour), neighbour);
        handshake::start_dial(node, link, false, Default::default());
    }
}
