//! The topology file: sites and the round trips between them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub sites: Vec<TopologySite>,
    /// Symmetric, in the order of `sites`.
    pub rtt_ms: Vec<Vec<f64>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopologySite {
    pub name: String,
    pub lat: f64,
    pub lon: f64,
}
