//! What the servers of calls, watches and admin requests share: tokens and rates, and the bounds on
//! connections, calls and memory.

pub mod admission;
pub mod call_log;
pub mod connections;
mod elsewhere;
mod gate;
mod hoards;
mod in_flight;
pub mod label;
mod memory;
mod pace;
pub mod rate;
mod signatures;
mod time;
pub mod token;

pub use connections::{Busy, Connections, Place};
pub use hoards::Visitor;
pub use in_flight::{InFlight, Slot};
pub use memory::{Account, Charge, Memory, SMALL_BODY_BYTES};
use roost_config::NodeFolder;

use self::elsewhere::Elsewhere;
use self::gate::Gate;
use self::time::CoreTime;
use crate::hub::budget::Budget;

const MAX_CALLS: usize = 50_000;
const MAX_READ_AHEAD_BYTES: usize = 64 << 20;
const MAX_HANDLERS: usize = 10_000;

/// What the node keeps of all its clients together.
pub struct Clients {
    pub connections: Connections,
    pub gate: Gate,
    pub time: CoreTime,
    pub elsewhere: Elsewhere,
    /// Calls that wait for their answer.
    pub calls: InFlight,
    pub admission: admission::Admission,
    pub log: call_log::CallLog,
    /// Bytes that flooded connections have read and not yet parsed.
    pub read_ahead: Budget,
    /// Large bodies, on their way in or out.
    pub memory: Memory,
    /// Edge handlers that are running.
    pub handlers: Budget,
    /// Turns true as the node stops, which ends every watch and WebSocket.
    pub stopping: tokio::sync::watch::Sender<bool>,
}

impl Clients {
    pub fn new(folder: &NodeFolder) -> Self {
        let limits = &folder.settings.limits;
        Self {
            connections: Connections::new(limits.connections),
            gate: Gate::default(),
            time: CoreTime::default(),
            elsewhere: Elsewhere::default(),
            calls: InFlight::new(MAX_CALLS),
            admission: admission::Admission::default(),
            log: call_log::CallLog::default(),
            read_ahead: Budget::new(MAX_READ_AHEAD_BYTES),
            memory: Memory::default(),
            handlers: Budget::new(MAX_HANDLERS),
            stopping: Default::default(),
        }
    }
}
