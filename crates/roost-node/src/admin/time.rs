//! What `roost accept-time` asks of a node: a reading of its clocks, and then an order that says what
//! the operator's clock showed meanwhile.

use roost_core::ids::Incarnation;
use roost_core::time::{Instant, TimeOrder, Timestamp};
use serde::{Deserialize, Serialize};

use crate::clock;
use crate::hub::Hub;

pub const PATH: &str = "/v1/admin/time";

#[derive(Serialize, Deserialize)]
pub struct Clocks {
    /// The monotonic clock means nothing to another process.
    pub process: Incarnation,
    pub monotonic: Instant,
    pub wall: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub process: Incarnation,
    pub order: TimeOrder,
}

impl Clocks {
    pub(super) fn of(node: &Hub) -> Self {
        let process = node.with_node(|core| core.context().incarnation);
        let now = clock::now();
        Self { process, monotonic: now.instant, wall: now.wall }
    }
}
