//! The sites, nodes and shards of a cluster, and what follows from them alone.

mod map;
mod slot;
mod topology;

pub use map::{ClusterMap, MEMBERS, NodeInfo, NodeState, ShardInfo, SiteInfo};
pub use slot::Slot;
pub use topology::{Topology, TopologySite};
