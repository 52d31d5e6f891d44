//! The sites, nodes and shards of a cluster, and what follows from them alone.

mod distances;
mod lateness;
mod map;
mod membership;
mod noise;
mod paths;
mod regions;
mod restored;
mod slot;
#[cfg(test)]
mod tests;
mod topology;
mod waiver;
mod wide;

pub use distances::{Distances, LinkReport, REPORT_EVERY};
pub use lateness::risk_of_lateness;
pub use map::{ClusterMap, Landmarks, MEMBERS, NodeInfo, NodeState, ShardInfo, SiteInfo};
pub use membership::{MapChange, MembershipError};
pub use noise::Noise;
pub use regions::Regions;
pub use restored::Restored;
pub use slot::Slot;
pub use topology::{Topology, TopologyError, TopologySite};
pub use waiver::Waiver;
