//! The harm that a run can do to its cluster.

mod ailments;
mod chaos;
mod losses;
mod moves;
mod network;
mod processes;
mod slow_links;
mod slow_node;

pub use ailments::{Ailing, Ailment};
pub use chaos::{Chaos, Fault};
pub use losses::Losses;
pub use moves::{Move, Moves};
pub use network::Network;
pub use processes::Processes;
pub use slow_links::{SLOW_RTT_MS, SPELL_SECONDS, SlowLinks};
pub use slow_node::{SlowNode, Slowness};
