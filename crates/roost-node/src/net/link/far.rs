//! Far links and all handshakes have a thread, so that no near write waits for either.
//! While it is busy it goes round once a [`Beat`].

use std::io;

use roost_core::route::Beat;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::handshake;
use super::set::LinkSet;
use super::thread::LinkThread;
use crate::clock;
use crate::net::{Net, Side};

/// Accepts peers, and starts the far thread on its `runtime` if the node has one.
pub fn serve(node: &Net, listener: TcpListener, runtime: Option<Runtime>) -> io::Result<()> {
    let _inside = node.far.as_ref().map(|port| port.runtime.enter());
    tokio::spawn(handshake::accept(node.clone(), TcpListener::from_std(listener.into_std()?)?));
    let Some(port) = node.far.clone().zip(runtime) else { return Ok(()) };
    let (mut links, mut beat) = (LinkSet::new(node.clone(), Side::Far), Beat::default());
    LinkThread::start("far-links", port, move |thread, cx| {
        beat.round_for(clock::instant());
        let due = thread.go_round(cx, &mut links);
        thread.rest(beat.rests_until());
        thread.wait(cx, Some(due));
    })
}
