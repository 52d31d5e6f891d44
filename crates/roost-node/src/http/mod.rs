//! The node as clients see it: HTTP/1.1, HTTP/2, server-sent events and a WebSocket.
//!
//! Bad input is refused here, before it costs another node anything. Whatever a client can make the
//! node hold is bounded: connections, requests, bytes and watches.

mod access;
mod admission;
mod call;
mod call_log;
mod closing;
mod cors;
mod edge;
mod events;
mod health;
mod intake;
mod objects;
mod rate;
mod routes;
mod server;
mod signatures;
mod socket;
mod token;
mod upload;
mod watching;

pub(crate) use server::serve;

use crate::clients::{Budget, Connections};
use crate::config::NodeFolder;

const MAX_CALLS: usize = 50_000;
const MAX_BYTES: usize = 256 << 20;
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
const MAX_HANDLERS: usize = 10_000;

/// What the node keeps of all its clients together.
pub(crate) struct Clients {
    pub connections: Connections,
    gate: access::Gate,
    /// Calls that wait for their answer.
    calls: Budget,
    admission: admission::Admission,
    log: call_log::CallLog,
    /// Bytes that flooded connections have read and not yet parsed.
    read_ahead: Budget,
    /// Bytes of large bodies, on their way in or out.
    bytes: Budget,
    /// Edge handlers that are running.
    handlers: Budget,
    /// Turns true as the node stops, which ends every watch and WebSocket.
    stopping: tokio::sync::watch::Sender<bool>,
}

impl Clients {
    pub fn new(folder: &NodeFolder) -> Self {
        let limits = &folder.settings.limits;
        Self {
            connections: Connections::new(limits.connections),
            gate: access::Gate::default(),
            calls: Budget::new(MAX_CALLS),
            admission: admission::Admission::default(),
            log: call_log::CallLog::default(),
            read_ahead: Budget::new(MAX_READ_AHEAD_BYTES),
            bytes: Budget::new(MAX_BYTES),
            handlers: Budget::new(MAX_HANDLERS),
            stopping: Default::default(),
        }
    }
}
