//! Keeps the emulated faults through a restart or a pause of this node.

use std::fs::File;
use std::io::{self, Write};

use parking_lot::Mutex;
use roost_core::cluster::MEMBERS;
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use super::handshake;
use crate::Handle;
use crate::config::Mode;
use crate::faults::FaultsInForce;
use crate::inbox::Event;

/// Blocks. The file is not synced: after a power cut a node hears the faults from its peers.
///
/// It is written over, and never cut short or replaced. Freeing its blocks on hundreds of nodes at
/// once would stall their one disk, and so spoil the very run that changes the faults.
pub fn save_faults(node: &Handle) -> io::Result<()> {
    // Taking turns makes the last to be written the latest.
    static SAVING: Mutex<()> = Mutex::new(());
    let _turn = SAVING.lock();
    let text = serde_json::to_vec(&node.shared().faults.lock().faults)?;
    let mut options = File::options();
    let mut file = options.write(true).create(true).open(node.folder().faults_path())?;
    let blanks = file.metadata()?.len().saturating_sub(text.len() as u64);
    file.write_all(&[text, vec![b' '; blanks as usize]].concat())
}

/// `roost fault` cannot call a paused node. Under `roost dev` it leaves the change in the node's
/// folder, and on a test bed only the node's peers have it.
pub async fn reload_faults_after_pauses(node: Handle) -> io::Result<()> {
    let mut resumed = signal(SignalKind::from_raw(Signal::CONT.as_raw()))?;
    let is_dev = node.folder().config().mode == Mode::Dev;
    while resumed.recv().await.is_some() {
        if is_dev {
            node.with_files(reload_from_folder).await
        } else {
            reload_from_neighbours(&node)
        }
    }
    Ok(())
}

fn reload_from_folder(node: &Handle) {
    let Ok(saved) = FaultsInForce::load(&node.folder().faults_path()) else { return };
    let mut in_force = node.shared().faults.lock();
    if saved.set_at > in_force.set_at {
        (in_force.faults, in_force.set_at) = (saved.faults, saved.set_at);
        node.shared().inbox.push(Event::Faults);
    }
}

/// Only a new connection brings a peer's faults.
fn reload_from_neighbours(node: &Handle) {
    node.shared().faults.lock().told = false;
    for neighbour in node.map().candidates(node.me()).take(MEMBERS).skip(1) {
        tokio::spawn(handshake::dial(node.clone(), neighbour, false, Default::default()));
    }
}
